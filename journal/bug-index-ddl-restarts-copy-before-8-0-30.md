# Index DDL ended snapshots before MySQL 8.0.30

Found by a tester, on real processes.

The queries that [guard against truncated scans](bug-mysql57-load-loses-rows.md) select no column, so MySQL chose a secondary index, and InnoDB refuses one that is newer than the snapshot. They, and whole-table scans, now exclude those indexes.

**Test.** `test/repro/regression/index_ddl_restarts_copy_before_8_0_30.py`.
