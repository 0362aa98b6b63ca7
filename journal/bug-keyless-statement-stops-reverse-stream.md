# One update of a keyless table stopped a replica

Found by an independent model's test (`keyless_statement_stops_reverse_stream.py`).

**Symptom.** Shifting a nullable unique column, or moving rows between partitions, gave errors 1062 and 1863.

**Cause.** The replica reorders the updates of one event.

**Fix.** See [keyless updates](bug-keyless-updates-lost-at-rollback.md).

**Test.** `TestReplicaAndReplayRepeatRandomChangesOfKeylessTables` in test/binlog.

**Cost.** [Entry version 8](entry-version-8.md).
