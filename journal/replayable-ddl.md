# DDL that the old source can repeat

## Problem

After a cutover the old source executes the cluster's DDL. One statement that we accept and MySQL rejects stops it, and rollback is then
refused. The documentation listed eight such cases. To learn the real number, the DDL of 301 files of the MariaDB test suite (26,269 statements,
never used before) ran on the cluster and on MySQL 8.4. The cluster accepted 363 statements that MySQL rejected, with more than 60 error numbers.
A hundred handwritten probes found 50 more. The tail is long, so listing MySQL's errors one by one cannot be the whole answer.

## Options

1. Rehearse each statement on the source. Not built: the source is fenced with `super_read_only`, which allows only temporary tables, and those
   have no partitions, foreign keys or FULLTEXT indexes. DDL would also depend on the old server being up.
2. Log a canonical form in the place of the client's text. It removes syntax differences for CREATE TABLE, but not for ALTER TABLE or stored
   programs, and it turns the implicit indexes of foreign keys into explicit ones.
3. Log without strict mode, so that the replica accepts more. Rejected: where our checks are wrong, the replica would store other values
   instead of stopping. The two zero-date modes are dropped, which cannot change the result of a statement that succeeded under them.
   Strict mode is dropped only if no value changes and the table has an expression: MySQL fails `ADD CHECK (code < 1)` on the warning for an existing `'abc'`.
4. Chosen: MySQL's error wherever the rule is simple, and an allowlist while the reverse stream exists wherever it is not (`ddl/replay.go`).

## Wrong guesses

- A plain RENAME COLUMN is always in place. The random ALTER TABLE test found that MySQL copies a table that has both a check and an expression
  default, and then rejects the rename of a foreign key's column.
- Keeping an index that MySQL replaced is harmless. A later DROP INDEX of it succeeds here and fails there.
- `CHECK (n NOT IN ('x'))` fails on MySQL only in strict mode. A test with a real replica showed error 1292 in every mode, so it is refused instead.
- A number as an ENUM default is an index. It is, but MySQL first requires a label with that text.

## Result

Comparing the two servers' answers missed three causes that only a real reverse stream showed: a no-op `CREATE TRIGGER IF NOT EXISTS` logged without its
definer, the definer `root`@`%` that the source lacks, and a named time zone on a source without time zone tables. The first two are fixed.
In the last run, 289 files (21,986 statements, without those that name a time zone) produced 19,212 transactions. The source stopped at 7, all of them
deliberately invalid statements, and caught up after each was skipped. The checks were written against this corpus, so other input may stop it more often.

## A fault found on the way

The suite runs five databases at once. Long INSERT ... SELECT statements failed 26 times with error 1412, because any change of the catalog
invalidated a statement, and ten attempts all met DDL on other tables. Only a change of the table, its triggers or its child tables counts now.
