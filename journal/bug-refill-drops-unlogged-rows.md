# The refill of a crashed MyISAM table dropped the old source's unlogged rows

- **Found by:** a model's reading of the code; an independent model then showed it on real processes.
- **How it showed:** a row was written on the old source with `sql_log_bin = 0`, and the source was killed. The rollback succeeded, and the row was gone. Without the crashed table, the comparison refuses that rollback.
- **Cause:** the automatic refill logs `TRUNCATE` and the cluster's rows, and saved nothing.
- **Fix:** `saveCrashedTables` repairs the table and copies it with the rebuild's `saveTable`. A table without a copy is left out of the refill, so the comparison decides whether it needs a resend.
- **Siblings:** a full MyISAM table takes the same path. A restart has already emptied a `MEMORY` table. A resend or repair of another table also refilled each `MEMORY` table, and each former one, unsaved. The record now says whether a restart is among the causes of a refill (`AreMemoryTablesIntact`), and without one they are left alone (`resend_replaces_other_memory_table.py`). An earlier release drops that field, and refills them as before.
- **Test:** `test/repro/regression/refill_drops_unlogged_rows_of_crashed_table.py`.
- **Cost:** each crash leaves a copy of each crashed table in the source's `mysql` database, and the applier stops meanwhile. A table that has lost rows needs `migrate resend` if it exceeds 256 MiB, if its copy takes over 10 s, if the account lacks the privileges, or before all nodes are upgraded.

**Tried.** Saving the `MEMORY` tables too (a8dccd9b) passed its script, but failed `TestRestartedSourceGetsItsMemoryAndCrashedTablesAgain`: a table that the fake source could not copy was never refilled. The fake keeps `MEMORY` rows over a restart, which MySQL does not. The design was wrong too: it replaced tables that needed no refill, and a failed copy could prevent one that was needed.

**Regression, fixed.** All copies shared the 10 s of the session's start. An independent model's test showed that with 60 crashed tables some were then not refilled (`refill_of_many_myisam_tables_times_out.py`).
Each copy now has its own timeout (`runSave`), and one that a lost session or a change of phase has ended is repeated.

**The status listed a saved table that did not exist,** after a leader's crash between the record and the copy, or a denied copy. Each session now first checks the last listed table (`differing_table_is_saved.py`).
