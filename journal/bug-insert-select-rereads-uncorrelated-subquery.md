# A write repeated an uncorrelated subquery

Found by an independent model's test.

**Symptom.** `INSERT ... SELECT ... WHERE (SELECT quota - count_invoices() FROM settings) > 0` stopped early.

**Cause.** A stored function made the subquery volatile, and an earlier fix interleaves such a query with its writes. MySQL caches it.

**Fix.** `plan.NewSubquery` treats an uncorrelated subquery with tables as invariant if only stored functions make it volatile.

**Siblings.** Reads, `IN`, `EXISTS`, `RAND` and `UUID`. `SQL_BUFFER_RESULT` now buffers, and a CTE with one reference no longer does.

**Test.** cached_calls.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
