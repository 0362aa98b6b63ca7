# A reinserted row got the virtual text of the deleted one

Script: `reinserted_row_gets_virtual_text_of_deleted_row`.

- **Found by** an independent model's test.
- **Symptom.** A search on an indexed virtual `TEXT` column missed the new row, also after the cutover.
- **Cause.** When InnoDB reuses a deleted record, MySQL 8.4 logs other bytes for that column than its index gets. The stream stored them.
- **Fix.** The stream computes such columns for each row with a new primary key. It replaces a logged value that differs, and has the row [confirmed](unconfirmed-rows.md). If the expression depends on settings and none reproduces the value, the table is copied again.
- **Siblings.** `BLOB`, an `UPDATE` of the key, and minimal images.
- **Tests.** The script, and `TestMisleadingRowsEventsAreRepaired`.
- **Cost.** One evaluation for each inserted row of such a table.
