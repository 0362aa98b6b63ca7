# A named zone was logged as UTC

Found by an independent model's test of an earlier fix (`named_zone_logged_as_utc_changes_generated_value.py`).

A DATETIME from a string with an offset depends on the zone, which the analysis of the text missed. [The logged zone must reproduce the row](bug-delete-in-other-zone-stops-reverse-stream.md).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "rows that were written in another zone").
