# A second cutover made an earlier target unreachable

Found by an independent model's test (`replay_before_rollback_is_refused.py`) of [an earlier fix](bug-rollback-makes-retained-binlog-unreadable.md).

**Symptom.** `--stop-before-gtid` of a transaction before a rollback reported a gap.

**Cause.** After the next cutover, the server no longer knows which of the source's transactions follow that rollback, and refuses the dump at its start.

**Fix.** The replay requests the binlog as if it had them, and fails if a [gap marker](bug-position-replica-skips-rollback-period.md) precedes or is its target.

**Limits.** A backup from before the end of the upgrade is still refused, because a later gap may lack its marker. So is `--stop-before-time`, since the source's commit times are unknown.

**Test.** `test/repro/regression/rollback_makes_retained_binlog_unreadable.py`.

**Cost.** None.
