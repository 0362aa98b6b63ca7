# A guarded JSON function failed in EXISTS and LEFT JOIN

Found by an independent model's test.

**Symptom.** `EXISTS (SELECT 1 FROM u WHERE JSON_VALID(m.v) AND m.v->>'$.id' = u.id)` got error 3141 where MySQL answers. So did similar joins.

**Cause.** A hash join computed its key before it tested the conditions on the outer row. A lookup tested the join's conditions before the table's own, and
a condition on only the outer row before it had a partner. `WHERE JSON_VALID(v)` did not make an outer join an inner one.

**Fix.** Conditions that [can fail](bug-condition-fails-on-excluded-rows.md) come last in each case. A join with one prefers an index lookup to a hash table.

**Siblings.** 244 forms were compared with MySQL 8.4 on two sizes of table, including unsigned subtractions. None fails only here.

**Test.** guarded_conditions.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** The preferred lookup may have ten times the estimated cost. Some guarded queries succeed for which MySQL's plan computes the key first and fails.
