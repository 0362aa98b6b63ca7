# A generated TIMESTAMP of NULL differed after a takeover from MySQL 5.7

**Found by** an independent model's test, as a lead.

**Showed.** With its default `explicit_defaults_for_timestamp=OFF`, 5.7 makes every generated `TIMESTAMP` `NOT NULL`, and replaces NULL by the current time. The cluster read a zero date from such a virtual column, and a write of the row got error 1048.

**Cause.** The cluster followed 8.4, which exempts generated columns.

**Fix.** `ReplaceNullTimestamp` covers generated columns if `transload_mysql_version` is below 80000, in writes and in the read of a virtual column.

**Limit.** Writes of such rows corrupt an index on the virtual column in 5.7 itself (`CHECK TABLE`), with or without a migration. The cluster's index passed `verify`.

**Test.** `mysql57_generated_timestamp_of_null_differs.py` compares a virtual, an indexed and a stored column with 5.7.20 after each of five writes.
