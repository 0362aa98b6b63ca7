# A rollback or a lag cost the old source durable writes

Scripts: `relaxed_source_loses_binlog_of_its_replica` (K9), `power_loss_in_restoring_source_loses_rows`, from independent models' tests.

**Cause.** The leader set `sync_binlog = 1000` on a lagging source, so a power loss took transactions that its replicas needed. A source with its own lax redo syncs was flushed only if the leader had relaxed it.

**Fix.** The leader changes only the number of workers, and every rollback flushes the source's logs in its freeze. A leader still restores the syncs that an earlier release relaxed.

**Test.** The first script passes, but takes a minute. `TestLaggingSourceIsRelaxedUntilRollbackOrFinish` and `TestLaggingSourceIsRelaxedUntilItIsUnfenced` replace it: they require `sync_binlog = 1` throughout.

**Cost.** A source with slow syncs catches up later, and the freeze has one more sync. MyISAM files are not synced.

**Sibling.** `crashed_myisam_table_after_external_fence` failed once on a saturated host, with no refill. The likely cause is a kill before MyISAM wrote its header, for which `CHECK TABLE` gives only warnings.
A warning now causes a refill too. Twelve further runs did not repeat the failure, so the cause is not confirmed.
