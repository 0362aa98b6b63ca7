# DDL was logged with today's offset of a named zone

Found by an independent model's test (`replay_uses_current_offset_of_named_zone.py`).

**Symptom.** A TIMESTAMP filled from an expression was off by an hour for half of the year.

**Cause.** Only the text of the expression was examined.

**Fix.** A TIMESTAMP target needs the named zone too.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "session settings of schema changes").

**Cost.** None measured.
