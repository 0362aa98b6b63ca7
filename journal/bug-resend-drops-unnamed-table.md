# A resend dropped a table of the old source that it did not name

- **Found by:** an independent model's test of the saved tables.
- **How it showed:** only the source had `scratch`. The cluster created its own `scratch`, and renamed it to `t`. `migrate resend --tables d.t` dropped the source's `scratch` without saving it.
- **Cause:** to avoid a copy that always exceeds its timeout, the rebuild did not try to save a table whose later name a resend has. That was a regression of the same day.
- **Fix:** it tries once, and records a failure in `unsavedKeys` for the next attempt. The same applies to a table that the cluster has dropped. No test covers that timeout.
- **Test:** `test/repro/regression/resend_drops_unnamed_table_of_source.py`.
- **Still open:** a resend that rebuilds a table can return just before the source has applied its rows. A rollback waits for them.
