# Foreign keys accepted writes that InnoDB rejects

Found by an independent model's test (`writes_that_mysql_refuses.py`).

**Symptom.** A row that referred to itself could be deleted or get a new key, and a row without a parent could get a new primary key.

**Cause.** The checks ran after the whole row was written. InnoDB changes one index after the other, and inserts every entry again for a new primary key.

**Fix.** `isOwnChild` finds the row itself if the child's index follows the parent's. A new primary key checks all foreign keys of the row, except in a cascade.

**Siblings.** `REPLACE`, `CASCADE`, `SET NULL` and secondary parent keys. If the child's index comes first, MySQL also rejects a new row that refers to itself; that is accepted here.

**Test.** self_references.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** A change of a primary key locks the parents of the row. No format changes.

## Error 1746 without a changed row

**Symptom.** `CREATE TABLE ... SELECT` accepted a function whose write matched no row.

**Cause.** Only the write of a row was checked.

**Fix.** Each write statement checks its targets first.

**Siblings.** MySQL also rejects a function that is never called, and one in `CREATE TEMPORARY TABLE`. Both are still accepted.

**Test.** rejected_statements.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
