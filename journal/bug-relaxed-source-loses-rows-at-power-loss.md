# The leader made the old source lose rows at a power loss

**Found by** an independent model's test.

**Symptom.** After a lag and an emulated power loss, the source had GTIDs without rows, and the rollback was refused.

**Cause.** The leader set `innodb_flush_log_at_trx_commit = 2`, so the binlog could be ahead of the redo log.

**Fix.** It now relaxes only `sync_binlog` and the commit order. MySQL 8 keeps GTIDs in InnoDB too, so rows and GTIDs are lost or kept together. MySQL 5.7 does not, and is no longer relaxed. A leader also undoes the redo setting of an earlier release.

**A bug that this caused.** On an overloaded host, `TestMySQL57TakeoverAndRollbackUnderFaults` timed out in its rollback. See [bug-mysql57-rollback-times-out.md](bug-mysql57-rollback-times-out.md).

**Test.** `test/repro/regression/relaxed_source_loses_rows_at_power_loss.py`, `TestLaggingSourceIsRelaxedUntilRollbackOrFinish`, `TestLaggingMySQL57StaysDurable`. No real power loss was run.

**Cost.** A lagging source syncs once for each commit group instead of never, and 5.7 twice. Its rate was not measured; it lies between the rows with and without syncs in [reverse-stream-speed.md](reverse-stream-speed.md), so it may again fail to follow 6,000 transactions per second.
