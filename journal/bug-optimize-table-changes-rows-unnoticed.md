# DDL on the source stored other values than the cluster kept

Scripts: `optimize_table_changes_rows_unnoticed`, `index_ddl_changes_dates_unnoticed`, `unique_functional_index_moves_timestamp_unnoticed`, `streamed_alter_keeps_instant_of_repeated_hour` and `streamed_ddl_serves_values_of_other_settings`.

- **Found by** an independent model's tests. The last was a known issue.
- **Symptom.** After `OPTIMIZE TABLE` or index DDL, dates, times or generated values differed, and the cutover succeeded. After other DDL, wrong values were served until the comparison.
- **Cause.** The stream took those statements for changes of no row, but MySQL may copy the table for them. It also evaluated expressions under the global settings instead of the session's.
- **Fix.** Whether MySQL copied cannot be predicted, since the binlog omits `old_alter_table`. Which rows a copy changes can. The stream scans its own table for them, and records them as [ambiguous](unconfirmed-rows.md). `ALGORITHM=COPY` and `OPTIMIZE` with generated columns also have the table compared. DDL that stores a value under an unlogged setting has it copied again.
- **Rejected.** A comparison after all index DDL serves the wrong rows meanwhile, and puts a scan into the freeze under steady DDL.
- **Failed first.** Until its copy, the table has its old definition, so a read of the new column got error 1054. An unknown column beside an invalid table is now error 1290.
- **Siblings.** `old_alter_table`, `DROP INDEX`, a table without a key, and several tables in one `OPTIMIZE`.
- **Tests.** The scripts, and `TestTableCopiesOnTheSourceAreRepaired`.
- **Cost.** The stream waits for one local scan if the statement ran without a strict mode on a table with dates, or used a zone with transitions on a table with a `TIMESTAMP`.
