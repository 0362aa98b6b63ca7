# A replica computed generated columns in its own time zone

Found by an independent model's test (`rollback_changes_generated_column.py`).

**Symptom.** A rollback changed DATE(timestamp_column), or a check stopped the source.

**Cause.** BEGIN carried no session settings.

**Fix.** Each row of a table with expressions records its writer's zone and sql_mode. BEGIN carries the first, and a SAVEPOINT each change. [The zone is one that reproduces the row](bug-delete-in-other-zone-stops-reverse-stream.md).

**Siblings.** [Zero dates, and table copies](bug-replica-stores-other-generated-values.md).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "session settings of rows"), and `mysql57_follows_row_settings.py`.

**Cost.** [Entry version 8](entry-version-8.md).
