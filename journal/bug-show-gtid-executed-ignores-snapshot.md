# SHOW VARIABLES ignored the snapshot

Found by an independent model's test.

SHOW runs in a separate transaction, which hid the open one, so `gtid_executed` was the newest set. The variable now reads the suspended transaction's snapshot.

**Test.** `test/repro/regression/show_gtid_executed_ignores_snapshot.py`, which fails on 443ddc7.
