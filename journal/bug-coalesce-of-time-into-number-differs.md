# `COALESCE()` of a time is stored as another number than in MySQL (open)

**Found by** generated DDL after a cutover, in an independent model's test.

**Symptom.** `seconds FLOAT(7,2) AS (COALESCE(b, a)) STORED`, over `TIME(2)` columns, is 1 in the cluster and 0 on the source after a successful rollback.

**Cause.** Inferred: MySQL converts the text of that result, where a strict `UPDATE` gets error 1265. The cluster converts it as a number. `rejectTextConversion` (internal/sql/binder/copy.go) refuses that conversion in assignments, but is not called for the expression of a generated column.

**Fix.** Not attempted.

**Test.** `coalesce_of_time_into_number_differs_on_old_source.py`, an expected failure.
