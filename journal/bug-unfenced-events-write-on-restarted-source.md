# Further events ran at a restart of the old source

**Found by** an independent model's test.

**Symptom.** The fenced source committed the run of an excluded event, of one in an unmigrated database, or of one whose scheduler was off only by `SET GLOBAL`.

**Cause.** The fix of [bug-event-runs-on-restarted-source.md](bug-event-runs-on-restarted-source.md) covered only the events that the cluster takes over.

**Fix.** Excluded events are disabled too. For the others, the migrated databases become read-only. If the account or the version rules that out, the cutover continues, since such an event may never write there.

**Test.** `TestExcludedEventIsDisabledOnTheOldSourceUntilARollback`, `TestEventOfAnotherDatabaseGetsASchemaFence`.

**Cost.** That fence ends the sessions that keep a migrated table in use.
