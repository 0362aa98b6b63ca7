# A replay numbered rows from a lower counter

Found by an independent model's test (`replay_numbers_rows_from_lower_counter.py`).

**Symptom.** Every restored id was shifted.

**Cause.** The logged statement did not determine the numbers.

**Fix.** See [numbering](bug-renumbering-corrupts-old-source.md).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "numbering").

**Cost.** None measured.
