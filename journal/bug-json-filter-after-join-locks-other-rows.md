# Json filter after join locks other rows

Found by an independent model's test (`json_filter_after_join_locks_other_rows.py`).

**Symptom.** Trigger: UPDATE jobs JOIN customers ... WHERE jobs.payload->>'$.k' = '1', with a TEXT column, in an open transaction. Result: the customers of all jobs are locked.

**Cause.** An earlier fix introduced it. needsJoinedRow (planner/fallible.go, 3000eaf) tests the filter after the locking lookup.

**Fix.** The prefilter of [the slow join](bug-json-filter-after-join-is-quadratic.md).

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
