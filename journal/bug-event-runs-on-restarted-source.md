# The old source ran an event at its restart

**Found by** an independent model's test.

**Symptom.** Both sides committed a one-time event.

**Cause.** MySQL 8 starts its scheduler before it applies persisted variables, such as the fence.

**Fix.** After the cutover, the leader logs an `ALTER EVENT` without effect for each enabled event. A replica disables what it alters, and the rollback already enables such events again.

**Still open.** Without a reverse stream, or if the account could not enable an event again, it stays enabled: `test/repro/open/loss/event_runs_on_restarted_source_without_reverse_stream.py`. Altering it directly needs `super_read_only` off, which would admit the writes of privileged applications just after the cutover. Disabling it before the fence, with a record for the handover and the abort, was not tried.

**Test.** `TestRestartedOldSourceRunsNoEvent`.

**Cost.** One binlog transaction for each event, and up to a second before `cutover` returns, outside the freeze.
