# A function's snapshot preceded its lock

Found by an independent model's test.

**Symptom.** `SELECT withdraw(100)` waited for its mutex row, read the old balance, and overdrew it.

**Cause.** Looking up any name took the transaction's snapshot.

**Fix.** The snapshot that confirms the catalog is provisional until a row is read from it. It is discarded at a table lock, `GET_LOCK`,
`SLEEP`, `WAIT_FOR_EXECUTED_GTID_SET` and the end of the statement. Always confirming twice was rejected, because every plain read would pay for it.

**Siblings.** Named locks as a mutex within one statement; `WHERE 1 = 0`; failed statements; system tables.

**Cost.** A second quorum round for a statement that waits before its first plain read.

**Test.** `test/repro/regression/function_snapshot_precedes_lock.py`, which fails on 443ddc7.
