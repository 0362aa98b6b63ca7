# Independent check of lookups, cold reads, the lock table and commit IDs

The tester had not written the code under test. The runs used real processes on four cores of an overloaded host, on builds up to 49aeab72.

## Found

| Find | How | State |
|---|---|---|
| A plain read on an isolated leader waited through the election, and took its snapshot through the successor. It saw writes that its row, table, global or named locks should have excluded. A transaction without changes then committed. | One of 55,496 operations under faults read two rows that always change together as different. A script then repeated it with a row lock, also on 26026d2. | Fixed: a snapshot from a later term than a lock gets 1213 or 1152. `TestLocksOfAnEarlierTermRejectASnapshot` |
| `TRANSLOAD COMMIT STATUS` on a promoted standby said `rolled back` for a commit whose rows it had. | Reading, then a script | Fixed by its author in f649fbbc. The script passes. |
| It said `committed` for a transaction that a procedure had rolled back before it started another. | Likewise | Likewise |
| `COMMIT` got 1213 while `FLUSH TABLES WITH READ LOCK` waited for DDL or `LOCK TABLES`, which waited for that transaction. MySQL commits. 26026d2 has the bug too. | Deadlocks of a one-row `UPDATE` in the mixed lock workload | Fixed in 49aeab72: commits have their own lock, as in MySQL. `test/isolation` has MySQL's transcript. |
| `NOT IN` over an empty subquery loses rows in MySQL, if another subquery filters its derived table. | Generated queries, seed 4402. Seed 4403 met the known case with a correlated condition. | A fault of MySQL, which gives Transload's rows with `EXISTS` in place of `ANY`. Added to `mysql_faults_give_other_answers.py`. Both seeds still fail the test. |

## Tried

| Area | Workload | Count | Other violations |
|---|---|---|---|
| Lookups | Equalities, lists and row lists on generated keys and partitions, against MySQL 8.4 and 26026d2. Text and prepared with changing parameters, through a follower, in functions and triggers, and after `ALTER TABLE`. | 21,708 statements in complete runs | No new difference. The earlier ones that were examined are error 1235, or vanish when MySQL uses no index. MySQL crashed in three further runs. |
| Expressions and queries | `test/differential` through a follower with seed 4401; `TestGeneratedQueriesAgreeWithMySQL` | 15,000 and 60,000 statements | None |
| Cold reads | 100 MB with `--memory=256MiB`, evicted from the page cache every 150 ms. Each snapshot compares an `IN` list with two index scans. Transfers, updates of 64,000 rows and `ALTER TABLE` run beside them. | 4,110 snapshots and 1,828 transfers; a rolling upgrade from 637b8e9; two each of backups, empty disks, kills and damaged sstables | None |
| Lock table | 47 connections with row, gap, unique, table, global and named locks, spilled locks and the diagnosis tables | 44,000 operations, 17,000 of them under the race detector | No race, phantom or lost update. Under the race detector four waits timed out, probably behind the large transactions. Without it the longest operation took 13 s. |
| Outcomes and hot rows | Autocommit, `EXECUTE`, `CALL`, functions, `LOAD DATA`, chains and savepoints, with a trigger. Statuses are requested during and after commits. | 84,785 operations, 31,921 statuses, 5,217 locking reads; 143 kills, stops, pauses and partitions; one rolling upgrade from 637b8e9 | None. Outside the upgrade, only `CALL` and functions got 1180. |
| Takeover histories | Three nodes, and five with the proxy | 100,040 transactions, 85 faults, 5 cutovers, 3 rollbacks | None. Three writes on the source waited over 2.5 s in the run that paused and killed it; they were not examined. |

## Changed tests

The four expectations in `test/clients/failover_test.go` are stricter. The login test follows the new behavior. The row cache test now alternates between the snapshot and
the iterator pool. None is weaker.

## Not tried

- The expiry of commit IDs, a restore of these backups, and commit IDs on a full disk.
- Slow or failing reads from the disk.
- An independent test of the two fixes of locks, which the tester wrote.
