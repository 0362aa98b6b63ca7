# A replay skipped a second load

Found by an independent model's test (`replay_skips_second_load.py`).

**Symptom.** A replay across `abort --discard` and a new migration succeeded without the databases that the new load had added.

**Cause.** Only missing GTIDs of the source revealed a gap, and an idle source adds none.

**Fix.** A discard logs a [gap marker](bug-position-replica-skips-rollback-period.md) if the cluster has stopped following before or has own transactions, and a replay refuses to pass any marker.

**Siblings.** A replica that follows by GTID [passed the marker](bug-gtid-replica-passes-discard.md).

**Test.** `test/repro/regression/replay_skips_second_load.py`.

**Cost.** One GTID for such a discard.
