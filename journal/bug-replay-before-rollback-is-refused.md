# A second cutover makes an earlier target unreachable (open)

Found by an independent model's test (`test/repro/open/progress/replay_before_rollback_is_refused.py`) of [an earlier fix](bug-rollback-makes-retained-binlog-unreadable.md).

**Symptom.** `--stop-before-gtid` of a transaction before a rollback reports a gap.

**Cause.** After the next cutover, the server no longer knows which of the source's transactions follow that rollback, and refuses the dump at its start.

**Tried and undone.** The replay requested the binlog as if it had them, and failed at a [gap marker](bug-position-replica-skips-rollback-period.md). But the next cutover writes that marker, and clients can commit in unmigrated databases before it. An independent model's test showed a replay that silently lacked the source's row, which is worse than the refusal. A fix needs a marker at the rollback.

**Test of the undoing.** `test/repro/regression/replay_skips_source_writes_before_marker.py`.
