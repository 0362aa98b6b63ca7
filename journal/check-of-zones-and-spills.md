# Independent check of zones, spills, cursors and overload

A tester who wrote none of the code read it and ran it on real processes, at commits from `c2461eec` to `56e7de24`. The oracle was MySQL 8.4.
All runs had four cores of one busy host. None of the bugs below was in a release.

## Found and fixed

| Bug | Fix | Test |
|---|---|---|
| A wrong `member proceed-without` lost 20 writes, as the command warns. The dead voter then returned, and served the lost rows as linearizable reads. Later it stayed behind without an error. So did a non-voter that had been down, which the warning did not mention. | A follower accepts no read index below its commit index at the start. It stops once an append conflicts with an entry up to that index. The warning names non-voters. | `TestMemberWithWritesThatAWaiverHasLostStops` |
| The check of recorded statements prepared some on the source outside the global `sql_mode`. That stayed in the [table cache](source-table-cache.md), and the application's next `INSERT` failed with error 1690. | Every preparation has the global members that affect expressions. | `TestStatementsOfAnotherSQLModeSpareTheSource` |
| With 2,100 digests of an `ANSI_QUOTES` session, a cutover opened 3,232 connections to the source and timed out after 30 s. | The cutover asks the source only about statements that could block it. The check uses one connection. | The same |
| Beside nine other large statements, a correlated subquery failed with error 3170 for its optional hash table. | The scans continue. | `TestSubqueryIsScannedIfItsHashTableExceedsTheMemory` |
| Four planted bugs no longer applied or compiled, after renames. | They are updated, and each is caught again. | `TestPlantedBugsMatchTheSource`, for the replaced text only |

The first fix for the lost writes only compared appends, and its test failed in some runs. A leader's repeated probe has no entries, so an idle cluster may never show the conflict. Hence the rule for reads.

## Tried without a finding

| Feature | Check | Size |
|---|---|---|
| Zones and a non-voter | `TestExtendedMySQLTakeoverInZones`, with 3, 5 and 7 voters | 4 runs, 102 faults, 8 cutovers, 4 rollbacks, 48,917 acknowledged order transactions |
| All changes up to `56e7de24` | The fault suite from MySQL 5.7, and through the proxy | 2 runs, 39 faults |
| `proceed-without` | Five voters killed under writes, with their witnesses deleted. The leader and a follower stay dead; once with a reserved learner, once with the leader starting during the command. | 3 rounds, 8,173 writes |
| Rolling upgrade | From 637b8e9 and 26026d2 while following. An old node sends a snapshot on several streams, and the receiver is killed. Then zones, the proxy, a cutover, kills of the preferred leader and a rollback. | 3 runs, 13,524 writes, each read back at once |
| Spills, join search, hashed subqueries, scan workers | The generated differential test, on a build whose thresholds make a few rows take each path | 22,800 statements |
| The same, and join hints | Another generator on tables of up to 15,000 rows: that build, a normal one, 26026d2 and MySQL | 436 statements, of which 5 timed out in that build |
| Spill files | `KILL QUERY` and overwritten bytes gave an error, and left no file. | 5 kinds of query |
| Temporary tables in memory and on disk | Writes, savepoints and DDL, also through a follower | 2,470 statements |
| Cursors | Packets on the leader, a follower and the proxy, with errors and rows over 16 MiB | 32 cases on each |
| The cache of index spans | Equality reads against a full scan of the same snapshot, beside writes and DDL | 238,406 reads, 38 schema changes, 8 faults |
| Shared plans of `JSON_SET` | Literals of 24 kinds | 3,000 statements |
| Overload | 600 connections, five pauses and a leader transfer. Error 1213 never hid a commit. | 21,830 commits, 10,539 rejections |
| Binlog coordinates and the archive | Two of five nodes rebuilt at once and killed, beside `FLUSH LOGS`. All list the same files. A restore and the rolled-back source have the cluster's rows. | 10 rebuilds |
| The load | Recurring tables with triggers and cascades, and changed tables without a key | 1 run |

Three statements of the second generator differed from MySQL, in all three builds. In two, MySQL's `INTERSECT ALL` and `EXCEPT ALL` lost rows with `TEXT` values; it agrees with `hash_set_operations=off`.
The third was the [documented](../docs/reference/sql-compatibility.md) rounding of a quotient in an aggregate. MySQL also rejects a cursor on `SELECT ... INTO` and on `WITH ... UPDATE`, which Transload executes.

## Remaining

- A node that returns with lost writes is detected only if their term differs from that of their replacements. It can also serve a read just before the first append arrives.
- Of ten concurrent spilling statements on a node with 512 MiB, the two `EXCEPT` queries also got error 3170.
- After a pause of the leader, a write through a non-voter took 1.7 s, and one through a voter 0.7 s.
- Not tried: separate machines, a real power loss, a full disk under spills or cursors, the limit of 4,096 cursors, a spilled window across a change of daylight saving time, and the scale model.
