# RENAME under LOCK TABLES keeps or lacks a lock

Found by an independent model's test.

A failed `RENAME` kept the lock of its target. `runUnderTableLocks` now releases the locks that it has added if the statement fails, also for `ALTER TABLE ... RENAME`. A target that the session had locked before stays locked.

Since 991030d4, renaming a child that only a cascading foreign key locks got error 1100. `checkDDLTableLocks` now shares the implicit locks with the check of new foreign keys.

**Test.** `test/repro/regression/failed_rename_keeps_table_lock.py`.
