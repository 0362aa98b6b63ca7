# Table locks differed from MySQL's

Found by an independent model's test.

- LOCK TABLES now expands views, triggers and the routines that they call.
- Procedures and DDL get 1099 under a READ lock.
- RENAME waits for its names before it checks them, an exclusive request precedes waiting writes, and DROP TABLE releases its lock. The cut-over
  of gh-ost needs all three, or writes land in the retired table.

**Test.** `test/repro/regression/table_lock_differences.py`, which fails on 443ddc7.
