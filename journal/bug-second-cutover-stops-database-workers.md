# A second cutover stopped per-database workers

Found by an independent model's test (`second_cutover_stops_database_workers.py`).

**Symptom.** The old source stopped with error 1755, and every rollback was refused.

**Cause.** The [gap marker](bug-position-replica-skips-rollback-period.md) ended with an XID event, which that scheduler accepts only after a table.

**Fix.** It ends with a `COMMIT` query, as MySQL's empty transactions do.

**Test.** `test/repro/regression/second_cutover_stops_database_workers.py`.

**Cost.** The marker is longer. No release wrote the earlier form.
