# A descending scan locked a row that MySQL does not

**Found by** an independent model's test of the fixes. It was a regression of the lock on the row below a descending scan.

**Symptom.** `SELECT MAX(number) ... WHERE tenant = 3 AND is_open FOR UPDATE` got error 1205 behind a writer of tenant 2.

**Cause.** The lock followed this planner's direction. MySQL scans such a range forward, and aggregates or sorts it.

**Fix.** The lock is omitted for `MIN` and `MAX`, for a limit on each of several ranges, and for an index with a descending part. No isolation level depends on it.

**Test.** `descending_scan_locks_row_that_mysql_does_not.py`.

**Cost.** Where MySQL does scan such an index backward, it locks one more row than the cluster.
