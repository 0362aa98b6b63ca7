# The refill of a crashed MyISAM table dropped the old source's unlogged rows

- **Found by:** a model's reading of the code; an independent model then showed it on real processes.
- **How it showed:** a row was written on the old source with `sql_log_bin = 0`, and the source was killed. The rollback succeeded, and the row was gone. Without the crashed table, the comparison refuses that rollback.
- **Cause:** the automatic refill logs `TRUNCATE` and the cluster's rows, and saved nothing.
- **Fix:** `saveCrashedTables` repairs the table and copies it with the rebuild's `saveTable`. A table without a copy is left out of the refill, so the comparison decides whether it needs a resend.
- **Siblings:** a full MyISAM table takes the same path. A restart has already emptied a `MEMORY` table. Still open, with no fix attempted: a resend of another table also refills each `MEMORY` table unsaved (`test/repro/open/loss/resend_replaces_other_memory_table.py`).
- **Test:** `test/repro/regression/refill_drops_unlogged_rows_of_crashed_table.py`.
- **Cost:** each crash leaves a copy of each crashed table in the source's `mysql` database, and the applier stops meanwhile. A table that has lost rows needs `migrate resend` if it exceeds 256 MiB, if its copy takes over 10 s, if the account lacks the privileges, or before all nodes are upgraded.

**Tried.** Saving the `MEMORY` tables too (a8dccd9b) passed its script, but failed `TestRestartedSourceGetsItsMemoryAndCrashedTablesAgain`: a table that the fake source could not copy was never refilled. It was undone without tracing whether the fake or the product was wrong.

**Regression, open.** All copies share one timeout of 10 s. An independent model's test showed that with 60 crashed tables some are then not refilled, and the rollback asks for a resend (`open/progress/refill_of_many_myisam_tables_times_out.py`). Each copy needs its own timeout.
