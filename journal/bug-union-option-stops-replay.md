# The UNION option stopped a replay

Found by an independent model's test (`union_option_stops_replay.py`).

**Symptom.** Every replay past `CREATE TABLE ... ENGINE=InnoDB UNION=(t)` failed.

**Cause.** The stream's new guard against MERGE tables also ran in a replay.

**Fix.** A replay skips it, because a cluster has no MERGE table. The guard beside it already did.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog.

**Cost.** None.
