# After a restart of the old source, some tables were not refilled

Found by a model's test of the refill.

**Symptom.** The rollback was refused for a MEMORY table above the global `max_heap_table_size`, for a crashed MyISAM table, and for any MEMORY table if the restart fell within a rolling upgrade.

**Cause.** The refill skipped a table above that limit, covered no other engine, and was decided only once for each restart.

**Fix.** The leader records that limit and raises it until the refill ends. It checks the MyISAM tables after each restart, refills the corrupt ones, and repairs them first if they stop the applier. A refill that an old member prevents stays recorded until that is upgraded.

**Test.** `TestRefillRaisesTheHeapLimitForALargeTable`, `TestRollbackRefillsCrashedMyISAMTables` and `test/repro/regression/refill_follows_rolling_upgrade.py`.

**Later fixes.** [An applier](bug-maintenance-lifts-source-fence.md) runs the repair, so a read-only database no longer refuses it (`test/repro/regression/crashed_myisam_table_in_read_only_database.py`). The check uses the source's names, and the refill includes each MyISAM table whose name the source lacks (`renamed_crashed_myisam_blocks_rollback.py`).

**Still open.** Tables above 64 MiB are not checked, and none is repaired after `--external-fence`: `test/repro/open/progress/crashed_myisam_table_after_external_fence.py`.

**Cost.** One repair for each restart and leader.
