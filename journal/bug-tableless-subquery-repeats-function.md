# A subquery without tables called its function for each row

Found by an independent model's test.

**Symptom.** `INSERT ... SELECT id, (SELECT n FROM (SELECT count_invoices() AS n) d) FROM orders` stored 0, 1, 2, where MySQL stores 0 three times. 443ddc7 hid that by reading all rows first.

**Cause.** Only a subquery that reads a table was cached.

**Fix.** An uncorrelated subquery with a derived table is cached too, and so is a scalar subquery or `EXISTS` with a set operation or an aggregate.

**Siblings.** 225 statements were compared with MySQL 8.4 and 443ddc7. [Some still differ](bug-function-call-counts-differ.md).

**What failed.** Caching every set operation and grouping broke `IN` and `GROUP BY` without an aggregate, which MySQL evaluates for each row.

**Test.** tableless_derived_calls.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
