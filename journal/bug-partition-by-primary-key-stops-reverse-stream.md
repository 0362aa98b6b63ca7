# `PARTITION BY KEY ()` skipped the checks of its columns

**Found by** generated DDL after a cutover, in an independent model's test.

**Symptom.** The cluster accepted `PARTITION BY KEY ()` in a table with a second unique key. The old source's applier stopped with error 1503, and the rollback failed.

**Cause.** The empty list means the primary key's columns, but only the listed columns were checked. A partitioned table gets no trial on the source.

**Fix.** A client's statement is checked with the columns of the primary index, and gets error 1488 if the table has none.

**Siblings.** Adding a unique key later, and dropping the key or making its column nullable.
MySQL 8.4 also rejects an index on a prefix of a `KEY` column, or of any column with an empty list (error 6123). Earlier versions accept it, so it is refused only while the old source follows; see `unreplayableStatements`.

**Tests.** `internal/sql/ddl/testdata/partitions.sql`, recorded from MySQL, and `invalid_partitioning_or_order_stops_reverse_stream.py`.

**Cost.** If an earlier release has created such a table, an `ALTER TABLE` must also correct its keys or remove the partitioning.
