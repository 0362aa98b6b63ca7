# A new table stopped the reverse stream

**Found by** an independent model's test.

**Showed.** After a cutover, `CREATE TABLE` with a generated `TRIM(BOTH FROM s)` or `JSON_MERGE()` succeeded. MySQL rejects both, so the rollback failed.

**Cause.** The old source only parsed a `CREATE TABLE`. It executed the trial of `ALTER TABLE` alone.

**Fix.** It also runs `CREATE TABLE`, as `CREATE TEMPORARY TABLE`. In a trial of 22 table options and 13 column forms, MySQL rejected two only for a temporary table,
`ENCRYPTION='N'` and `COMPRESSION='none'`. Their errors refuse nothing.

The first version refused a valid default after `ALTER DATABASE ... CHARACTER SET`, which a lagging source had not applied yet. An independent model's test found that.
A source with another default collation now gets no trial (`trial_uses_old_charset_of_lagging_source.py`).

**Still open.** A table with foreign keys, partitions or a FULLTEXT index cannot be temporary, and MySQL 5.7 gets no trial.

**Test.** `created_table_expression_stops_reverse_stream.py`.

**Cost.** One temporary table on the old source for each `CREATE TABLE` before `finish`.
