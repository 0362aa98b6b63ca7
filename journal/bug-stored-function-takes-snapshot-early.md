# A call of a stored function took the snapshot

Found by an independent model's test.

A later read under a mutex row then missed the earlier holder's write. See [the shared cause](bug-function-snapshot-precedes-lock.md).

**Test.** `test/repro/regression/stored_function_takes_snapshot_early.py`, which fails on 443ddc7.
