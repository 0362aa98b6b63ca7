# `ADD` beside `MODIFY ... DEFAULT (UUID())` stopped the reverse stream

**Found by** generated DDL after a cutover, in an independent model's test.

**Symptom.** The cluster accepted `ALTER TABLE t ADD c INT, MODIFY a BLOB DEFAULT (UUID())`. The old source's applier stopped with error 1674, and the rollback failed.

**Cause.** Only the default of an added column was checked. If a statement adds any column, MySQL checks every column that it defines. The trial on the source had not rejected the statement.

**Fix.** A client's statement gets error 1674, as in MySQL.

**Siblings.** `CHANGE`, and an added virtual column. `SET DEFAULT` and `RENAME COLUMN` stay allowed, as in MySQL.

**Test.** `internal/sql/ddl/testdata/unsafe_defaults.sql`, recorded from MySQL. **Cost.** None.
