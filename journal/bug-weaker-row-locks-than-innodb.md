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

**`REPLACE`, and the row below a descending scan.** The insert of a unique value that the transaction has deleted now locks the gaps on both sides, which also covers `DELETE` with `INSERT`, and an `UPDATE` of the primary key.
A descending scan locks the row below its range, also in READ COMMITTED, and a single equality counts as a range. Of 59 statements, each followed by 28 probes, 53 block the same ones as in MySQL, and none blocks more.
The others are the new primary key of a `REPLACE`, and descending scans of several ranges, in a join, or of a missing value. The tests are two scenarios in test/isolation.

**The first savepoint.** `ROLLBACK TO` a savepoint that precedes the first use of a table rolls back all of InnoDB's transaction in MySQL. The cluster kept the locks and the snapshot.
It now continues in a new transaction, except under `READ ONLY`, where a part of it may be on another node. A scenario in test/isolation replaces `first_savepoint_keeps_locks.py`.

**Not built.**

- MySQL's manual permits READ UNCOMMITTED to return an earlier version of a row. Uncommitted rows are private to their transaction on the leader, so READ UNCOMMITTED cannot show them. Error 1235 would fail ordinary reports whenever a writer is open.

**Tried and undone.** Locking the gap of the new primary key after a duplicate in a secondary index. With 16 clients that replace rows of an `AUTO_INCREMENT` table by a unique key, deadlocks rose from 0.2% of the statements to 20%.
MySQL had 24%, but no isolation level needs that lock.

`SELECT DISTINCT k ... WHERE k = 5 FOR UPDATE` locks one row of the group. Locking all of them differed from MySQL, which locked one row too in the tested table.
