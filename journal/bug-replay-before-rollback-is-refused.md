# A second cutover made an earlier target unreachable

Found by an independent model's test (`replay_before_rollback_is_refused.py`) of [an earlier fix](bug-rollback-makes-retained-binlog-unreadable.md).

**Symptom.** `--stop-before-gtid` of a transaction before a rollback reports a gap.

**Cause.** After the next cutover, the server no longer knows which of the source's transactions follow that rollback, and refuses the dump at its start.

**Tried and undone.** The replay requested the binlog as if it had them, and failed at a [gap marker](bug-position-replica-skips-rollback-period.md). But the next cutover writes that marker, and clients can commit in unmigrated databases before it. An independent model's test showed a replay that silently lacked the source's row, which is worse than the refusal.

**Fix.** Each rollback stores a record with the last own GTID number and the upstream set. A reader that has that set gets the binlog up to that number, and then 1236. A rollback by an earlier release has no record.

**Siblings.** A discard empties the upstream set, so a replay took the original cluster for a diverged one; it now requires only the transactions of its plan (`test/repro/regression/replay_before_discard_is_refused.py`). Still open: a stop time between the last commit and the rollback (`test/repro/open/progress/replay_to_time_before_rollback_is_refused.py`). A replay accepts an error 1236 that names the time of its gap, but nothing stores the time of a rollback, so the fix needs a new stored record.

**Cost.** One small record for each rollback.

**Tests.** `test/repro/regression/replay_before_rollback_is_refused.py` and `test/repro/regression/replay_skips_source_writes_before_marker.py`.
