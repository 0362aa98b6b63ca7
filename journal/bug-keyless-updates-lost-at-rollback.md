# A replica lost the second update of a keyless row

Found by an independent model's test (`keyless_updates_lost_at_rollback.py`).

**Symptom.** Two updates of one row in one transaction left the old source with the first value, or stopped it.

**Cause.** Consecutive updates shared one rows event. MySQL's hash scan applies an event in its own order and matches each updated row against the remaining before images, by a hash without the BLOB columns.

**Fix.** An update starts a new event if that hash of its before image equals that of an earlier after image, if it changes an index, or if the table has a unique index or partitions.

**Siblings and limits.** The test covers ten shapes of table with seeded statements. One event for every row would be simpler, but makes a replica scan a table without indexes once per row.

**Test.** `TestReplicaAndReplayRepeatRandomChangesOfKeylessTables` in test/binlog.

**Cost.** [Entry version 8](entry-version-8.md). Up to one event for each row.
