# A rollback's rebuild deleted rows that only the old source had

These bugs are regressions of [the rebuild](bug-rejected-definition-prevents-rollback.md).

- **Found by:** An independent model's test.
- **Symptom:** After an unlogged insert on the source and a duplicate key, `migrate rollback` dropped the table there, and then refused because of the rows that it had deleted. It also dropped an unlogged table whose name the cluster had used.
- **Cause:** Any DDL in a table's history counted as the explanation of a conflict, and the targets of every rejected statement became stale.
- **Fix:** `reverse/source_only_rows.go` refuses the skip after a recorded difference, for an existing table, for a duplicate primary key, and for a conflict in a table without expressions. The error names the tables for `migrate resend`, which may overwrite them.
  What earlier skips have affected is exempt, since those explain such errors.
- **Weighed:** Renaming the table instead of dropping it keeps every row. But foreign keys follow the rename, and the stream after the rollback would find a table that the cluster lacks. It was not tried.
- **Remaining:** A rebuild for another cause still drops unlogged rows that no comparison has found. The source is behind the cluster then, so the two cannot be compared. `open/loss/rebuild_drops_undetected_rows_of_source.py` shows it.
- **Test:** `refused_rollback_deletes_rows_of_source.py`.
- **Cost:** A conflict that only an `ALTER TABLE` explains now needs `migrate resend` before the rollback.

## The parent of a foreign key could not be rebuilt

- **Symptom:** After a stale table or its referenced column was renamed, the rebuild dropped it and could not create it, or left the child's foreign key different.
- **Cause:** The skipped statement would also have changed the children.
- **Fix:** The children of such a table become stale too. A child that the migration excludes is not rebuilt.
- **Test:** `rebuild_of_renamed_parent_fails.py`.

## An encrypted table came back unencrypted

- **Symptom:** The rebuilt table had neither `ENCRYPTION='Y'` nor its `DATA DIRECTORY`, so the source stored its rows in plain text.
- **Cause:** The cluster's definition has neither option.
- **Fix:** The leader records both before the `DROP`, and adds them to the `CREATE`. Encryption also follows renames. The directory of a partition or of a renamed table is still lost.
- **Test:** `rebuild_decrypts_table_of_source.py`.
