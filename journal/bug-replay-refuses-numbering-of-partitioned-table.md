# A replay refused to number a partitioned table

Found by an independent model's test (`replay_refuses_numbering_of_partitioned_table.py`).

**Symptom.** It failed with 1235.

**Cause.** The logged statement did not determine the numbers.

**Fix.** See [numbering](bug-renumbering-corrupts-old-source.md).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "numbering").

**Cost.** None measured.
