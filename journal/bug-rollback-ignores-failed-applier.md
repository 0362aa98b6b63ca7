# A rollback trusted GTIDs whose rows the old source lacked

**Found by** an independent model's test.

**Symptom.** The rollback exited with 0 without the InnoDB rows of a transaction that had also written a MyISAM table. A leader change before the rollback had the same effect.

**Cause.** The applier recorded the GTID with the MyISAM row and then failed. The rollback looked only at the lag, and each restart of the channel erased the error.

**Fix.** Every reading of the channel, and every step that starts its applier, first records an applier error as a request to compare all tables. So does any restart of the source, which shows in its start time. A record of an earlier release has no start time, and causes one comparison. The rollback measures the stream again before its comparison. With tables outside InnoDB it also restarts the applier in the freeze, because the error can follow the GTID.

**Siblings.** Comparisons and the tuning of a lagging source also restarted the applier, and now record its error. An error that an administrator skips before any leader has read it, which happens twice a second, stays unseen.

**Test.** `test/repro/regression/rollback_ignores_failed_applier.py`, `TestRollbackComparesRowsAfterAnApplierError`.

**Cost.** After a restart, an applier error or an upgrade, a rollback waits for one scan of all tables, which starts in the background.
