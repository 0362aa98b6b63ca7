# Insert select through temporary table sees own rows

Found by an independent model's test (`insert_select_through_temporary_table_sees_own_rows.py`).

**Symptom.** Trigger: a stored function that reads the target, in the select list of a query with GROUP BY without an index, a sorted join, UNION ALL or SQL_BUFFER_RESULT. Result: each row gets another number. (docs/compatibility.md says that the order of calls depends on the plan, but MySQL has no other plan for the grouped statement.)

**Cause.** An earlier fix introduced it. planInsert (dml/plan_insert.go, 8e2ff03) sets isBuffered only if the query itself scans the target.

**Fix.** These forms are buffered again, because MySQL uses a temporary table.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
