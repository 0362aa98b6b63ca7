# Json filter after join is quadratic

Found by an independent model's test (`json_filter_after_join_is_quadratic.py`).

**Symptom.** Trigger: orders.payload->>'$.ref' = '7' (a TEXT column) selects one of 60,000 rows, and the query joins it to the orders of the same warehouse (3 warehouses). Result: no answer within the client's 30 s timeout (2013): all 1.2 billion pairs are joined, and the JSON is parsed for each. The same holds for `unsigned_column - 1 = 6`.

**Cause.** An earlier fix introduced it. needsJoinedRow (planner/fallible.go, 3000eaf) keeps the condition above every inner join, even if its table is the first one, where MySQL tests it before the join.

**Fix.** The table gets a copy of the condition that lets a failing row pass; the condition itself decides after the join.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
