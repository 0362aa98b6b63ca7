# A temporary table on MySQL 5.7 is reported as a lost write

Found by an independent model's test. After a cutover, `DROP TEMPORARY TABLE` on the old source showed as "Written only on the source".

**Cause.** MySQL 5.7.20 logs it with a GTID despite `super_read_only`. Only the text logged at a disconnect was recognized.

**Fix.** `Statement.IsTemporaryTableDrop` recognizes both texts, at no cost. The siblings are in the [load](bug-mysql57-temporary-tables-block-load.md) and the [cutover](bug-mysql57-temporary-tables-block-cutover.md).

**Test.** `test/repro/regression/mysql57_temporary_table_reports_lost_write.py`.
