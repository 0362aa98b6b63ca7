# A table from MySQL 5.7 loses a hidden default

**Found by** a review of hidden defaults, and reproduced by an independent model's test.

**Symptom.** After `ALTER COLUMN ... DROP DEFAULT` on a `DEFAULT CURRENT_TIMESTAMP` column, a non-strict insert stored the current time on the source, and the zero date or NULL on the cluster.

**Cause.** MySQL 5.7 shows that default nowhere.

**Fix.** The load and a recopy insert an empty row into an unlogged temporary `LIKE` copy of each table that has a temporal column without a shown default. A dumped table that lacks the result is copied from the source.

**What failed.** `CREATE TEMPORARY TABLE ... SELECT`, which would also work with partitions, drops the hidden default.

**Without a temporary copy.** A table with partitions or a FULLTEXT index has none, and the account needs `SUPER` and `CREATE TEMPORARY TABLES`.
The load then reads the flags of a result's columns, which show the default of a `TIMESTAMP` without `ON UPDATE` (`partitioned_mysql57_table_loses_timestamp_default.py`).

**Still open.** For a `DATETIME`, or with `ON UPDATE`, the flags are equal with and without that default. So are `SHOW COLUMNS`, `DEFAULT()`, also through a derived table, and `EXPLAIN INSERT`.
`partitioned_mysql57_table_loses_hidden_default.py` shows it. Refusing those cases would refuse every such table with a `DATETIME NOT NULL`.

**Cost.** A few statements on the source for each such table. **Test.** `mysql57_table_loses_hidden_default.py`.
