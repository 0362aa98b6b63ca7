# A resend that rebuilt a table returned before the source had its rows

- **Found by:** an independent model's test.
- **How it showed:** directly after `migrate resend`, the table was empty on the old source.
- **Cause:** `WaitForResync` ended with `StaleObjectsRebuilt`, which says only that the cluster has logged the rows.
- **Fix:** it also waits until the source has the GTID set of the last rebuild.
- **Siblings:** a refill ends only after the source has its rows, and a rollback drains the stream.
- **Test:** `test/repro/regression/rebuilding_resend_returns_early.py`.
- **Cost:** the command lasts until the rows are applied.
