# REORGANIZE PARTITION could shrink a range of strings

Found by an independent model's test (`reorganize_shrinks_string_partition.py`).

**Symptom.** A later DROP PARTITION deleted the displaced rows.

**Cause.** Bounds other than numbers and dates were not compared.

**Fix.** Bounds are compared by the column's sort key. REORGANIZE with a bound that has none gets 1235.

**Siblings and limits.** Descending RANGE bounds (1493) and equal LIST values (1495) had the same gap.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "changed inputs of expressions and partitions").

**Cost.** None measured.
