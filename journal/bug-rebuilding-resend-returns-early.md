# A resend that rebuilt a table returned before the source had its rows

- **Found by:** an independent model's test.
- **How it showed:** directly after `migrate resend`, the table was empty on the old source.
- **Cause:** `WaitForResync` ended with `StaleObjectsRebuilt`, which says only that the cluster has logged the rows.
- **Fix:** it also waits until the source has the GTID set of the last rebuild.
- **A regression, fixed:** an independent model's test found that the set outlasted its migration, so a resend to another source never returned. It now counts only for its own reverse stream.
- **Siblings:** a refill ends only after the source has its rows, and a rollback drains the stream.
- **Test:** `test/repro/regression/rebuilding_resend_returns_early.py`, and `resend_waits_for_gtids_of_discarded_migration.py`.
- **Cost:** the command lasts until the rows are applied.
