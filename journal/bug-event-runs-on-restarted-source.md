# The old source ran an event at its restart

**Found by** an independent model's test.

**Symptom.** Both sides committed a one-time event.

**Cause.** MySQL 8 starts its scheduler before it applies persisted variables, such as the fence.

**Fix.** Before the fence, the cutover records the enabled events and disables them on the source, without a binlog event. The cluster takes them over as enabled, and an abort or rollback enables them again.

**Replaced.** The first fix sent an `ALTER EVENT` for each event through the reverse stream, since a replica disables what it alters. That missed `--no-reverse-stream`, and [changed their character sets](bug-rollback-changes-event-character-set.md).

**Events that cannot be disabled.** The account may not name the definer, or the database's collation has changed, so that `ALTER EVENT` would change the event's meaning, or a node runs an earlier release.
The cutover then also makes the migrated databases read-only, which MySQL keeps in its data dictionary. It is refused only if it can do neither. Refusing at once would stop every account without `SYSTEM_USER`
that migrates an event of `root`. That fence ends the sessions that keep a table in use. Events named with `--exclude` are now disabled too.

**Not covered.** A cutover that 443ddc7 completed. Altering its events afterward would need a moment without `super_read_only`.

**Test.** `TestEventThatCannotBeDisabledGetsASchemaFence`, `TestExcludedEventIsDisabledOnTheOldSourceUntilARollback`, `TestRestartedOldSourceRunsNoEvent`, `TestCutoverWaitsForRunningEventsAndAnAbortRestartsTheScheduler`.

**Cost.** One statement for each event before the fence, during which proxied clients wait.
