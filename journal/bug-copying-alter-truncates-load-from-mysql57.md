# A snapshot of MySQL 5.7 saw part of a rebuilt table

Found by an independent model's test.

A load whose snapshot started during `ADD INDEX, ALGORITHM=COPY` published 29,000 of 524,288 rows.

**Cause.** DDL that keeps all values left the snapshot in use, on the assumption that InnoDB answers 1412 after a rebuild. MySQL 5.7 does so only for snapshots older than the copy's creation, and commits the copy every 10,000 rows.

**Fix** (`source/rebuilt_tables.go`). On 5.7, a snapshot lists InnoDB's IDs of the intermediate tables that exist before it starts, and of all tables created while it starts. A read of a table that now has such an ID fails as after DDL.
Distrusting every logged ALTER was rejected: it would miss OPTIMIZE TABLE, which is logged after it has released its locks, and unlogged rebuilds, and in-place index DDL would restart copies.

**Tests.** `copying_alter_truncates_load_from_mysql57.py` and `recopy_from_mysql57_truncates_table.py` in `test/repro/regression`. **Cost.** Two scans of InnoDB's table list for each snapshot on 5.7.
