# A stalled upload kept its locks

Found by an independent model's test.

`net_read_timeout` had no effect. [The timeouts](bug-ping-does-not-reset-wait-timeout.md) now measure progress.

**Test.** `test/repro/regression/stalled_upload_keeps_locks.py`, which fails on 443ddc7.
