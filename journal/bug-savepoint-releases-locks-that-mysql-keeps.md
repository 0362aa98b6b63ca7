# ROLLBACK TO released row locks that MySQL keeps

**Found by** an independent model's test of the fixes. It was a regression of the fix for the first savepoint.

**Symptom.** After `BEGIN; SHOW TABLES; SAVEPOINT s`, a rollback to `s` released a `FOR UPDATE` lock. Another session's update was then overwritten.

**Cause.** MySQL starts InnoDB's transaction for `SHOW`, `EXPLAIN`, a read of a system table and an ignored `WITH CONSISTENT SNAPSHOT` too. None of them left a trace in the cluster's transaction.

**Fix.** The locks are released only if a plain `BEGIN` was followed by nothing but `SET`, `DO` and savepoints that read no table, and no follower has run a read meanwhile.

**Siblings.** 66 prefixes were compared with MySQL 8.4 on a leader and a follower. None releases more than MySQL.

**Test.** `savepoint_releases_locks_that_mysql_keeps.py`.

**Cost.** A transaction that `autocommit = 0` or `AND CHAIN` starts keeps its locks and snapshot at its first savepoint, as in `96ea947`. So does one after another `SELECT`.
