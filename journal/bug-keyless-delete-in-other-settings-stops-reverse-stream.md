# A delete under other settings stopped the old source

Found by an independent model's test (`keyless_delete_in_other_settings_stops_reverse_stream.py`).

**Symptom.** The reverse stream stopped with 1032, and the rollback failed.

**Cause.** A replica computes the generated columns of a before image again. [The search for the writer's zone](bug-delete-in-other-zone-stops-reverse-stream.md) tried neither other named zones nor another `sql_mode`.

**Fix.** If it fails, the cluster tries each mode that can change a value, and then each named zone that the source has.

**Rejected.** Omitting the column from the before image can delete the wrong one of two rows. Refusing the delete is wrong where only the source can reproduce the value.

**Limit.** A row whose writer differed in several such settings at once is not reproduced. It stops any MySQL replica of MySQL too.

**Tests.** `TestOldSourceComputesEqualValuesOrClusterRefuses` in test/migration, and `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog.

**Cost.** One more evaluation of such a before image, and up to 600 of a zone-dependent one that nothing reproduces.
