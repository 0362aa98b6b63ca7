# A table from MySQL 5.7 loses a hidden default

**Found by** a review of hidden defaults, and reproduced by an independent model's test.

**Symptom.** After `ALTER COLUMN ... DROP DEFAULT` on a `DEFAULT CURRENT_TIMESTAMP` column, a non-strict insert stored the current time on the source, and the zero date or NULL on the cluster.

**Cause.** MySQL 5.7 shows that default nowhere.

**Fix.** The load and a recopy insert an empty row into an unlogged temporary `LIKE` copy of each table that has a temporal column without a shown default. A dumped table that lacks the result is copied from the source.

**What failed.** `CREATE TEMPORARY TABLE ... SELECT`, which would also work with partitions, drops the hidden default.

**Still open.** A table with partitions or a FULLTEXT index has no temporary copy, and the account needs `SUPER` and `CREATE TEMPORARY TABLES`. Refusing those cases would refuse every such table with a `DATETIME NOT NULL`.

**Cost.** A few statements on the source for each such table. **Test.** `mysql57_table_loses_hidden_default.py`.
