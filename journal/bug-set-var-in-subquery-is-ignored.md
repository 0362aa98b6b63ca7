# An interrupted SLEEP failed its query

Found by an independent model's test (`set_var_in_subquery_is_ignored.py`).

**Symptom.** `SELECT SLEEP(2)` under `max_execution_time` gave error 3024, and 1 in MySQL.

**Cause.** MySQL checks the timeout only between rows.

**Fix.** In a query without `FROM`, `WHERE` or a stored function, `SLEEP` returns 1 at the deadline.

**Siblings.** Scans, `WHERE` and `UNION` fail on both sides. After a lookup of a primary key MySQL returns 1, and Transload still 3024.

**Test.** The script, now in test/repro/regression.

**Cost.** No format changes. Speed was not measured.
