# A delete in another time zone stopped a replica

Found by an independent model's test of an earlier fix (`delete_in_other_zone_stops_reverse_stream.py`).

**Symptom.** Error 1032 on a table with DATE(timestamp_column) in its key.

**Cause.** [The first fix](bug-rollback-changes-generated-column.md) logged the session's zone, chosen from the text of the expressions. MySQL also evaluates them for a before image, which another session may have written.

**Fix.** The leader evaluates them, and logs a zone that reproduces the image and passes its checks: the session's offset, the global one, any other, and last a name. An update whose images need different zones is logged as a delete and an insert.

**Cost.** Expressions are evaluated again for writes in a named zone, updates of tables with cascades, and before images with generated values in an index or without a key.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "rows that were written in another zone").
