# Independent check of counters, binlog coordinates and the replay

A tester who wrote none of the code read the riskiest changes from `c2461eec` to `0aefe1c0`, and ran them on real processes against MySQL 8.4 and 5.7.
All runs had four cores of one busy host. This follows the [check of zones and spills](check-of-zones-and-spills.md).

## Found and fixed

Neither bug was in a release.

| Bug | Fix | Test |
|---|---|---|
| MySQL 5.7 committed ids up to 10, deleted all but the first, and restarted. After the cutover, the cluster gave out id 2 again. The restart had lowered the source's counter, so the cutover took the cluster's for inflated. | The cutover replaces a counter only if the source has run since the migration began, and the counter is in the last eighth of its column's range. | `test/repro/regression/mysql57_restart_lowers_counter.py` |
| A node was down during `FLUSH LOGS`, and caught up by a snapshot without a new own GTID, as is usual after a rollback. It missed the rotation, and served other coordinates than its peers. | Such a snapshot also starts the [alignment](binlog-coordinates.md). | `TestSnapshotWithoutNewTransactionsKeepsTheFilesEqual` |

Both first attempts were incomplete:

- The rule on the range alone still reused ids after the deletion of id 2,000,000,001. It stays, because the start times come from two clocks.
- A node that replaced only its later files lacked the Rotate event at the end of the earlier one. It now fetches that file too.

## Found and open

A MySQL replica that logs in as `root` stops if it reaches a node that has no accounts yet. It needs `START REPLICA`, and loses nothing.
Release 26026d2 does the same, and a replica with another account retries. The script is `test/repro/open/progress/root_replica_stops_at_empty_node.py`.
Closing that connection would fix it, but administrators are [meant to get the error](no-quorum.md).

## Tried without a finding

| Feature | Check | Size |
|---|---|---|
| Binlog coordinates | A MySQL replica with a file and a position moves among the nodes, across rolling upgrades from 637b8e9 and 26026d2, rebuilds and `FLUSH LOGS`. It, a restore of the archive and the rolled-back source have the cluster's rows. | 2 runs, 21,928 statements, 12 rebuilds, 26 other kills |
| The parallel replay | One of nine copied files is cut or has a flipped bit. They include commits with two GTIDs, one of 81 MB. | 40 restores: 32 failed, and 8 ended at a commit |
| The load's check of tables without an ordered key | A skipped change, in 12 layouts with collations, `ENUM`, descending parts and partitions. Both row images, and restarts of the checker. The node was in the test's process, so this checked the report and not the cutover. | 72 planted differences, all reported; none in 12 controls |
| Index files and index checks | A follower has slow links, another is killed, and so is the leader after the publication. | 1 load of 1.6 million rows under writes |
| Handovers inside a switch | The leader's links are delayed or cut within 120 ms of the command's start. One run uses the proxy. The other is from 5.7, and inflates the counter before each cutover. | 12 cutovers, 12 rollbacks, 20 faults, 22,876 acknowledged inserts. Only 3 leader changes were logged as health handovers. |
| Locks of a stalled follower's clients | Another client updates the locked row. The first then commits, explicitly, implicitly or in a procedure. | 68 transactions, each with error 1213 or 1152 and no effect |
| The row and span caches | Lookups against a scan of the same snapshot, on nodes with 256 MiB, beside `TRUNCATE`, rebuilt tables and large transactions | 40,500 reads, 135 passes over up to 40,001 rows, 3 snapshot installations |
| Routing, and shared plans of JSON functions | Random sessions on MySQL, a leader and a follower | 3,104 statements |
| The three cases that `c44b1432` removed | Both statements of each have MySQL's outcome. | 6 statements |

One of the random sessions differed. After `SET TRANSACTION READ ONLY`, MySQL rejects the `PREPARE` of an `UPDATE` with error 1792, and Transload accepts the `PREPARE`.

## Remaining

- The transcript of invalid dates has the first form of each removed case, but not the equivalent forms, nor `BETWEEN` on an indexed column.
- Only read: the lock slots, the tables that are read before the schema is listed, the stop after a lost commit, the stalled freeze, the wait for exported sessions, and a replay to a time before a rollback.
- Not tried: deleted manifests, a failover of a 5.7 source before the cutover, separate machines, and a power loss.
