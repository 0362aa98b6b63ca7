# An UPDATE with NOT EXISTS read the new value

Found by an independent model's test.

**Symptom.** `SET status = 'shipped', previous = status WHERE status = 'paid' AND NOT EXISTS (...)` stored `shipped` twice. MySQL stores `paid`.

**Cause.** With `IN` or `EXISTS`, MySQL runs the statement as a join. It buffers the values if another table comes first or if it reads an index that it changes. Only the join order was considered.

**Fix.** `predictBuffering` in binder/semi_join.go gives the old value, the new one, or error 1235 where the plan decides.

**Siblings.** 200 combinations of subquery, index and assigned column: each is equal or refused. They include `JSON_TABLE`, `IS TRUE`, `LIMIT` in `EXISTS` and unique lookups.

**What failed.** The first version applied to scalar subqueries too, for which MySQL keeps the single-table path. The next gave the old value for any equality on a changed index, which [was wrong](bug-update-with-subquery-stores-old-value.md). So the statement above gets error 1235.

**Test.** buffered_updates.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** More plan-dependent forms get error 1235.
