# A subquery's snapshot skips the check of shared locks

Found by an independent model's test.

On a following cluster, a transaction read 0 with `FOR SHARE` and then 1 with a plain read. [Optimistic shared locks](bug-shared-lock-ignored-by-stream.md) were compared
with a snapshot once, at its first read. If that was in a subquery, the comparison missed the open scan and the statement's later lookups.

Such a statement now repeats the comparison at its end. If the statement fails, or a comparison is interrupted, the next plain read repeats it.

**Cost.** One more comparison, only if the source committed between the statement's first lock and its snapshot.

**Test.** `test/repro/regression/subquery_snapshot_skips_shared_lock_check.py`, which failed before this fix.
