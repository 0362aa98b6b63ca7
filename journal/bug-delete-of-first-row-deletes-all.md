# A DELETE of the first row deleted all rows

Found by an independent model's test.

**Symptom.** `DELETE ... WHERE queue = 1 AND seq = get_first(1)` emptied the queue.

**Cause.** An [earlier fix](bug-insert-select-rereads-constant-condition.md) cached a `DETERMINISTIC` call only beside the first column of an index.

**Fix.** It is also cached for later key parts, rows, `OR`, `NOT`, `(SELECT f())`, conditions of subqueries, and statements that MySQL runs as a join.

**Siblings.** 24 forms, each with a deterministic and another function. MySQL repeats the other function in four forms of `IN`, depending on its plan; here those run once.

**Test.** cached_calls.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
