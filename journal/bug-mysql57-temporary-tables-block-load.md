# Temporary tables on MySQL 5.7 block the load

Found by an independent model's test. A load of 1,000 tables never began while the application dropped 20 temporary tables a second.

**Cause.** The snapshot's watcher counted each logged `DROP TEMPORARY TABLE` as DDL, which invalidated every read of the schema.

**Fix.** The watcher ignores that statement, at no cost. Recopies and comparisons use the same watcher.

**Test.** `test/repro/regression/mysql57_temporary_tables_block_load.py`.
