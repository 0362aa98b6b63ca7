# Json valid guard is evaluated last

Found by an independent model's test (`json_valid_guard_is_evaluated_last.py`).

**Symptom.** Trigger: a TEXT column has one row that is not JSON, and a query excludes it with JSON_VALID(column) before a join on a JSON path, JSON_TABLE, CAST(... AS JSON) or MEMBER OF. Result: error 3141, on one table too.

**Cause.** An earlier fix introduced it. isFallible (planner/fallible.go, 3000eaf) matches every function named json_*, json_valid too, so compileConditions moves the guard to the end and needsJoinedRow holds it above joins.

**Fix.** Only functions that can fail count as fallible, and they move only behind a subquery that precedes them.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
