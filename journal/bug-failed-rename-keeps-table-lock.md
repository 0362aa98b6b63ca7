# RENAME under LOCK TABLES keeps or lacks a lock

Open. Found by an independent model's test.

A failed `RENAME` keeps the lock of its target (`runUnderTableLocks`). Since 991030d4, renaming a child that only a foreign key locks gets error 1100 (`checkDDLTableLocks`). That commit stays, because it also corrects stored values. No fix was attempted, for lack of time.

**Test.** `test/repro/open/progress/failed_rename_keeps_table_lock.py`.
