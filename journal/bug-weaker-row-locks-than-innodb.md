# Weaker locks than InnoDB's

Script: `weaker_row_locks_than_innodb`, a known issue with three cases. It stays open for READ UNCOMMITTED.

**Fixed.** In READ COMMITTED, no subquery of a write took a lock. InnoDB omits it only for `INSERT ... SELECT` and a single-table `UPDATE`; see `mayReadSnapshot`.
`LOCK TABLES` also missed the tables of a trigger that was created during its wait, and its holder got error 1100. Scenarios in test/isolation compare both with MySQL.
The cost is that such writes block as they do in MySQL.

Renaming a table that only a foreign key without a cascade locks fails in MySQL too, with error 1099. The cluster gave 1100.

**Gaps (K34).** A gap lock covered only the searched range. A search now also publishes its bounds as points, and an insert waits for a point from which no entry separates it (`adjacent_gap.go`).
Seeking the neighbors in the search instead would cross the tombstones of all earlier batches of a purge. Of 75 locking statements, each followed by eight inserts, 25 blocked the same inserts as in MySQL, and 67 do now. None blocks more.
The other eight are descending scans and duplicates. The tests are scenarios in test/isolation, and two tests of internal/txn that had asserted the narrow gaps.
An independent model's test then found that a point blocked inserts into other partitions, so a partitioned table gets none (a scenario in test/isolation).
The cost is InnoDB's waits and deadlocks, such as that of two transactions that each lock a missing key and insert it into the same gap. An insert also makes up to two seeks in each index in which another transaction has a point.

**Descending scans, duplicates, MIN and MAX.** A descending scan now locks the gap below its last row, and at the end of its range the gap below the next entry, which costs one seek.
A duplicate in a secondary index locks the gap below its entry at every isolation level. A locking `MIN` or `MAX` of a range of a small table had scanned and locked the whole range or table; it now stops at its first row.
Of 64 statements, each followed by 23 probes, 21 blocked the same ones as in MySQL, and 55 do now. None blocks more. The others are `REPLACE`, a descending scan without rows, and the row below a descending scan of the primary key.
The tests are three scenarios in test/isolation. `TestLockingScanBlocksInsertsOnlyUpToTheAdjacentRows` had asserted the missing gap. Concurrent upserts on a secondary key can now deadlock as in InnoDB.

**Not built.**

- `ROLLBACK TO` a savepoint that precedes the first use of a table releases every row and gap lock in MySQL, which rolls back all of InnoDB's transaction. The cluster keeps them, now also the gap of a duplicate, so others wait longer.
  After a later savepoint, both keep them. No fix was attempted: `open/progress/first_savepoint_keeps_locks.py`.
- MySQL's manual permits READ UNCOMMITTED to return an earlier version of a row. Uncommitted rows are private to their transaction on the leader, so READ UNCOMMITTED cannot show them. Error 1235 would fail ordinary reports whenever a writer is open.

**Tried and undone.** `SELECT DISTINCT k ... WHERE k = 5 FOR UPDATE` locks one row of the group. Locking all of them differed from MySQL, which locked one row too in the tested table.
