# The maintenance channel deadlocked the old source's applier

**Found by** an independent model's test of plain rollbacks under eight writers, on MySQL 8.0.28. It is a regression of the supplementary fence.

**Showed.** Both sides refused writes for 30 s, the rollback was aborted, and the applier stopped.

**Cause.** `ExecuteUnderFence` starts a second channel. Its workers scan `mysql.slave_worker_info` with shared locks, and so wait between two workers of the reverse channel. InnoDB does not see their commit order.

**Fix.** Before MySQL 8.3, that channel starts with an `UNTIL SQL_AFTER_GTIDS` condition that is never met, for which MySQL starts no workers. The tester saw no such deadlock in 77 rollbacks on 8.4.

**Test.** `probe_channel_deadlocks_reverse_applier.py`. Without the fix, the third rollback of a run failed; with it, two runs of 40 s passed. **Cost.** None.
