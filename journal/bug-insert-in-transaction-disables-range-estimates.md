# An insert in a transaction disabled range estimates

Found by a review of the fix for joins with uncommitted rows. No release had it.

**Symptom.** After a transaction had inserted 256 rows into a large table, its statements on that table could choose a full scan or an unselective index. A locking read of 5 rows locked the whole table.

**Cause.** The planner measured no range of a table with 256 uncommitted rows, whatever its size.

**Fix.** It measures ranges unless the uncommitted rows exceed a quarter of the stored ones.

**Siblings and limits.** Below that ratio, a range that has only uncommitted rows is underestimated, as in 96ea947.

**Rejected.** Adding the uncommitted rows to each range: with `ORDER BY` and `LIMIT`, that still favors a scan in index order.

**Test.** `insert_in_transaction_disables_range_estimates.py`.
