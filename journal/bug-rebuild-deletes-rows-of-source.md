# A rollback's rebuild deleted rows that only the old source had

These bugs are regressions of [the rebuild](bug-rejected-definition-prevents-rollback.md).

- **Found by:** An independent model's test.
- **Symptom:** After an unlogged insert on the source and a duplicate key, `migrate rollback` dropped the table there, and then refused because of the rows that it had deleted. It also dropped an unlogged table whose name the cluster had used.
- **Cause:** Any DDL in a table's history counted as the explanation of a conflict, and the targets of every rejected statement became stale.
- **Fix:** `reverse/source_only_rows.go` refuses the skip after a recorded difference, for an existing table, for a duplicate primary key, and for a conflict in a table without expressions. The error names the tables for `migrate resend`, which may overwrite them.
  What earlier skips have affected is exempt, since those explain such errors.
- **Test:** `refused_rollback_deletes_rows_of_source.py`.
- **Cost:** A conflict that only an `ALTER TABLE` explains now needs `migrate resend` before the rollback.

## Rows that no comparison had found were still dropped

- **Found by:** A review of the fix above.
- **Symptom:** A rebuild for any other cause dropped the source's unlogged rows, and the rollback succeeded.
- **Cause:** The source is behind the cluster then, so the two cannot be compared.
- **Fix:** `reverse/saved_tables.go` saves each stale table that has rows in the source's `mysql` database, which no migration, fence or comparison reads. The record gets a new name before each attempt, so a repetition overwrites nothing.
  The statements are unlogged, and a logged statement without effect follows them. Its GTID proves their success.
- **Weighed:** A rename takes no time and also keeps a crashed table, but foreign keys follow it, and triggers prevent it. Such tables are copied. If both fail, only a resend of the table may drop it.
- **Test:** `rebuild_drops_undetected_rows_of_source.py`, and `rebuild_decrypts_table_of_source.py` for the encryption. One-off runs on MySQL 5.7 and 8.0.28 had partitions, `MEMORY`, and a crash of the leader or the source between two tables.
- **Cost:** The saved tables use the source's disk until an operator drops them. The writers of the stale tables wait during a copy. A table above 256 MiB with foreign keys or triggers needs `migrate resend` before the rollback.

## A refusal named a table that no resend could name

- **Symptom:** If the cluster had dropped or renamed the table of such a refusal, every rollback named it, and `migrate resend` rejected that name.
- **Fix:** Only a table that the cluster still has causes the refusal. The rebuild saves any other.
- **Test:** `rollback_requires_resend_of_dropped_table.py`.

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
