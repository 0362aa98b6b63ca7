# A SELECT that read no row took the snapshot

Found by an independent model's test.

After `WHERE 1 = 0`, `LIMIT 0` or a failed SELECT, later reads were older than in MySQL. See [the shared cause](bug-function-snapshot-precedes-lock.md).

**Test.** `test/repro/regression/select_without_read_takes_snapshot.py`, which fails on 443ddc7.
