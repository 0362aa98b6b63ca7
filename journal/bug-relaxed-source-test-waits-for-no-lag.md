# TestRestartOfARelaxedSourceRequiresAComparison waited for a lag of 0 under slow syncs

**Found by** a run of CI.

**Cause.** The test was wrong. `relaxSource` delays each sync of the old source by 40 ms, and waited for a measured lag of exactly 0 while clients committed 100 transactions a second.
While the leader set `sync_binlog=1000`, that removed the delay. It no longer does (K9). In four runs the source then applied only about 170 of those transactions a second,
and the lag varied between 0 and 4 once it had caught up. A slower disk leaves it behind for good.

**Fix.** The test requires that the whole backlog is applied under the delay, removes the delay, and then requires the same status as before. No product code has changed.

**Cost.** None.
