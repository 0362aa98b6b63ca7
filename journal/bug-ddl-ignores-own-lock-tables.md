# The holder of LOCK TABLES could run DDL on other tables

Found by an independent model's test.

**Symptom.** `TRUNCATE` of an unlocked table succeeded. MySQL gives error 1100.

**Cause.** DDL was refused only for a table that was locked for reading.

**Fix.** DDL on a table or its triggers needs that table's write lock, and DDL on other objects gets MySQL's error 1192.

**Siblings.** A rename kept the old name locked, so dropping the renamed table did not end `LOCK TABLES`; it now releases that name. A locked view had the same effect. Of 185 sequences that were compared with MySQL 8.4, 12 still differ. The parent of a new foreign key and the template of a temporary table need no lock, an alias counts as its table, a missing table gets 1146, and a rename onto a table with a read lock gets 1099.

**Test.** `TestDDLUnderLockTablesRequiresAWriteLock`.

**Cost.** None.
