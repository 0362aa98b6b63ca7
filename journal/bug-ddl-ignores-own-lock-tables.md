# The holder of LOCK TABLES can run DDL on other tables

Open. Found by an independent model's test, and shown by `test/repro/open/answers/ddl_ignores_own_lock_tables.py`.

MySQL gives error 1100. `runUnderTableLocks` refuses only a table that is locked for reading. The DDL takes its own locks, so no other session is affected. No fix was tried.
