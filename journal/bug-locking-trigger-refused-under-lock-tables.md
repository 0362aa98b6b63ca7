# A trigger's FOR UPDATE was refused under LOCK TABLES

Found by an independent model's test.

`FOR UPDATE` of a table under `LOCK TABLES ... READ` had just been given MySQL's error 1099. That also hit a trigger's locking read, whose table has only an implicit shared lock here. The error now applies only outside stored programs.

**Test.** `TestTriggerLocksRowsOfAnImplicitlyLockedTable`. **Cost.** None.
