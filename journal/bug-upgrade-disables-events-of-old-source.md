# After an upgrade, the old source's events ran at its restart

Found by a model's review of the fence for events.

**Symptom.** If 443ddc7 made the cutover, a restart of the old source ran its events and wrote to the migrated tables.

**Cause.** Only a cutover disabled them.

**Fix.** Once all members are upgraded, the leader disables each enabled event, and makes the databases read-only if one remains. `finish` does so too. A rollback also enables the events that an earlier release had not copied.

**Rejected.** An `ALTER EVENT` in the reverse stream would pass `super_read_only`, but would stop each other replica that was loaded without events.

**Test.** `test/repro/regression/upgrade_disables_events_of_old_source.py`.

**Cost.** It first turned `super_read_only` off, which [could lose writes](bug-maintenance-lifts-source-fence.md).
