# The old source ran an event at its restart

**Found by** an independent model's test.

**Symptom.** Both sides committed a one-time event.

**Cause.** MySQL 8 starts its scheduler before it applies persisted variables, such as the fence.

**Fix.** Before the fence, the cutover records the enabled events and disables them on the source, without a binlog event. The cluster takes them over as enabled, and an abort or rollback enables them again.

**Replaced.** The first fix sent an `ALTER EVENT` for each event through the reverse stream, since a replica disables what it alters. That missed `--no-reverse-stream`, and [changed their character sets](bug-rollback-changes-event-character-set.md).

**Still open.** An event stays enabled if the account may not name its definer, or if its database's collation has changed, because `ALTER EVENT` would then change its meaning:
`test/repro/open/loss/event_runs_on_restarted_source_without_definer_privilege.py`. So do all events while a node runs an earlier release. Refusing the cutover would stop every account without `SYSTEM_USER` that migrates an event of `root`.

**Test.** `TestRestartedOldSourceRunsNoEvent`, `TestCutoverWaitsForRunningEventsAndAnAbortRestartsTheScheduler`.

**Cost.** One statement for each event before the fence, during which proxied clients wait.
