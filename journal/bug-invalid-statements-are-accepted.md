# Invalid queries and writes were accepted

Found by an independent model's test.

**Symptom.** `SUM (DISTINCT x)`, a subquery in `JSON_TABLE`, an invalid date before `IN`, a merged expression in `HAVING`, a merged subquery on the target of `UPDATE`, `PREPARE` of a write in a read-only transaction, and writes that ARCHIVE, `FTS_DOC_ID` or a geometry column forbid all succeeded.

**Cause.** The checks were missing.

**Fix.** Each gets MySQL's error. The checks of spaces, `JSON_TABLE` and merging skip stored views, so those of earlier releases still work. The last also needs that no hint or `optimizer_switch` may prevent the merge, so a migration now copies that variable.

**Siblings.** MySQL 5.7 and 8.0.21 reject the same spaces and merged names. A subquery on the target within nested derived tables is still accepted.

**What failed.** The first check of `HAVING` also rejected a derived table with `IN` in its select list, which MySQL does not merge.

**Test.** rejected_statements.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Statements that only Transload accepted now fail.
