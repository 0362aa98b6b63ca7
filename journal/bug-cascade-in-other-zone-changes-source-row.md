# A cascade in another time zone changed a stored date on a replica

Found by an independent model's test of an earlier fix (`cascade_in_other_zone_changes_source_row.py`).

A cascade evaluates no stored column, but the replica did, in the zone of the deleting session. [The logged zone must reproduce the row](bug-delete-in-other-zone-stops-reverse-stream.md).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "rows that were written in another zone").
