# `ALTER TABLE ... ORDER BY` accepted an unknown column

**Found by** generated DDL after a cutover, in an independent model's test.

**Symptom.** The cluster accepted an unknown column for a MyISAM table with a key. The old source's applier stopped with error 1054, and the rollback failed.

**Cause.** The columns were checked only if the old table had no key. MySQL ignores the clause only if the new table is an InnoDB table with a primary key.

**Fix.** The check follows that rule, and looks the names up in the old table, as MySQL does.

**Siblings.** A column that the same statement adds or renames, and a change of the engine. With `DROP PRIMARY KEY`, the clause was [ignored](bug-alter-table-order-by-is-ignored.md); it is now refused if the table has rows.

**Tests.** `internal/sql/ddl/testdata/order_clause.sql`, recorded from MySQL, and `invalid_partitioning_or_order_stops_reverse_stream.py`. **Cost.** That refusal.

**What failed.** The first version ran after the work on rows was planned, and so lost the earlier refusal. `alter_table_order_by_is_ignored.py` showed that.
