# A local read went back after CALL

Found by an independent model's test.

The procedure ran on the leader. [The same bug after a transaction](bug-local-read-goes-back-after-transaction.md) has the fix.

**Test.** `test/repro/regression/local_read_goes_back_after_call.py`, which fails on 443ddc7.
