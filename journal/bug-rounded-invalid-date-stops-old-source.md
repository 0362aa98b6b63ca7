# Zero and invalid dates stopped or changed the old source

Found by an independent model's test (`rounded_invalid_date_stops_old_source.py`). A comparison of the cluster and its old source then covered inserts, updates and deletes of five dates in three modes, with 18 generated columns, each stored and indexed.

| Symptom | Cause | Fix |
|---|---|---|
| `2020-02-31 23:59:59.7` became a day in March, and zero in MySQL. Deleting the keyless row stopped the old source. | The carry of a fraction normalized the date. | It fails for every invalid date, as in MySQL. |
| The delete of a keyless row was logged in the wrong mode. | The search for its writer's mode changed one group of modes at a time. | It tries each combination, and remembers 32 results. After 64 consecutive failures it searches for one row in 64. |
| `STR_TO_DATE`, or a copy such as `AS (day)`, had another value after a rollback. | MySQL caches the date modes of the first, and the validation of the second, in each open table. | Until `finish`, a row whose value could depend on that cache gets 1235. Other rows are logged without zero-date modes that only their session has. |

**Rejected.** Refusing every zero `STR_TO_DATE` would break applications whose global mode allows it. Trusting the global mode alone is wrong too, because the migration's own readers open the table in a permissive one.

**Remaining.** No event controls that cache, so a session with a third mode can still make a replica store another value. [A rollback compares such rows](source-table-cache.md#the-old-source-after-a-cutover).

**Tests.** `TestOldSourceAppliesRowsWithZeroAndInvalidDates` in test/migration, and rounded_invalid_dates.txt in internal/sql/engine/testdata.

**Cost.** Until `finish`, an expression with `STR_TO_DATE` is evaluated four more times for each image.
