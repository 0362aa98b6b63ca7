# ALTER TABLE left rows in no partition

Found by an independent model's test (`alter_leaves_rows_outside_partitions.py`).

**Symptom.** Changing the partitioning column succeeded where MySQL gives 1526.

**Cause.** Rows were checked only for PARTITION BY.

**Fix.** They are checked whenever an input of the partitioning changes.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "changed inputs of expressions and partitions").

**Cost.** One scan.
