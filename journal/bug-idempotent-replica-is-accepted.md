# A replica that skips errors was accepted

Found by a tester, on real processes.

`ListSkipRules` did not read replica_exec_mode. It now does, for `--load-from`, a replaced source and the reverse stream.

**Test.** `test/repro/regression/idempotent_replica_is_accepted.py`.
