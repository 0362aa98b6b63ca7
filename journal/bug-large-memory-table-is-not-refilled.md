# After a restart of the old source, some tables were not refilled

Found by a model's test of the refill.

**Symptom.** The rollback was refused for a MEMORY table above the global `max_heap_table_size`, for a crashed MyISAM table, and for any MEMORY table if the restart fell within a rolling upgrade.

**Cause.** The refill skipped a table above that limit, covered no other engine, and was decided only once for each restart.

**Fix.** The leader records that limit and raises it until the refill ends. It checks the MyISAM tables after each restart, refills the corrupt ones, and repairs them first if they stop the applier. A refill that an old member prevents stays recorded until that is upgraded.

**Test.** `TestRefillRaisesTheHeapLimitForALargeTable`, `TestRollbackRefillsCrashedMyISAMTables` and `test/repro/regression/refill_follows_rolling_upgrade.py`.

**Still open.** A read-only database refuses `REPAIR TABLE`, and lifting that fence ends client sessions: `test/repro/open/progress/crashed_myisam_table_in_read_only_database.py`. Tables above 64 MiB are not checked, nor is one that the backlog renames (`renamed_crashed_myisam_blocks_rollback.py`).

**Cost.** `super_read_only` is off during a repair, once for each restart and leader.
