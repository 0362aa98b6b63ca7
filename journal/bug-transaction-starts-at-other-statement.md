# A transaction or its snapshot started at another statement than in MySQL

Two leads of an independent model's test, confirmed against MySQL 8.4.

**Cause.** Since [the snapshot starts at the first read](bug-stored-function-takes-snapshot-early.md), a read of a temporary InnoDB table no longer started it. And a stored function without tables used up `SET TRANSACTION`, so the next transaction ignored it.

**Fix.** Such a read keeps the snapshot, and such a function keeps the characteristics. The first version also kept them after a read of a system table, which another test showed.

**Siblings.** A read of a MyISAM table starts the snapshot here but not in MySQL. That stays, because every table is transactional here.

**Test.** `test/repro/regression/transaction_starts_at_other_statement.py`. **Cost.** None.
