# Independent check after 96ea947

This describes a branch after `96ea947` that CI refused. Its bug fixes are on main, in the form that the `bug-*.md` files describe. Its speed work and its rewritten manual are not.

A tester who wrote none of the code ran release `96ea947` and the changes after it on real processes. The oracles were MySQL 8.4 and 5.7.
All runs had six cores of one busy host. This follows the [check of counters and coordinates](check-of-counters-and-coordinates.md).
No run lost a write or returned a wrong row.

## Found and fixed

| Finding | Fix | Test |
|---|---|---|
| A node missed `FLUSH LOGS` and the next transaction, and caught up by a snapshot. Its earlier file then lacked the Rotate event, and was 44 bytes shorter than its peers'. | The node prefers a peer's copy to its own file without that event. | `TestSnapshotThatBeginsWithARotationKeepsTheFilesEqual` |
| No stored fixture had entry version 10 or an archive. | The fixture `96ea947` has both, and an interrupted index build. It has no zones and no non-voter. | `TestStoredDataOpens` |

Marking the earlier file as unaligned was rejected. A node whose gap no peer can fill would then request a rotation at every start.

## Found and open

- **DDL can get error 1105, `context canceled`, when a leader with slow links steps down.** It should get 1213. Nine of about 2,000 statements got it.
  In the one traced case, the client was on the leader, and the error came from outside `schemachange`'s attempt. Whether those statements took effect was not checked; the rows were right.
  To reproduce it, repeat index DDL on five nodes under writes, kill a follower, and delay the leader's links by 120 ms.
- **One run of the cache check waited 120 s for a GTID set, and failed.** It kept no logs, so it is unknown whether a node or the old source was behind or down. The cores were saturated.
  The same seed then passed 21 times, and ten runs with more pauses, leader changes or switches passed too.
- **Steady uncertain cascades prolong the freeze.** With a child of 400 MB, its drain took 1.0 and 2.7 s. With foreign key checks on, it took 2 ms.
- **Error 1525 where MySQL returns rows,** in 88 of 4,000 generated conditions with an invalid date in a variable. An example is `day = @v OR NOW() >= @v`.
- **MySQL rejects more at `PREPARE` in read-only mode:** a query of a writing function, `EXPLAIN UPDATE`, and a joined update of a temporary table.

## Earlier reproduction scripts, on 96ea947

| Scripts | Result |
|---|---|
| Losses, wrong answers, SQL cases and operations | 61 of 61 |
| The 13 Python scripts of losses and wrong answers, ten times in a row | 130 of 130 |
| Bugs fixed before `637b8e9` | 258 of 268 |

Four of the ten others mix releases before `637b8e9` in one cluster, which is no longer supported. The other six cannot run as written, and adapted copies pass:

- Three never send `init`.
- One gets error 1067 in its setup, as on MySQL.
- One sets `rand_seed1`, so its cutover needs `--accept-refused-statements`.
- One expects a transaction in the empty file after the alignment's rotation.

## Tried without a finding

| Feature | Check | Size |
|---|---|---|
| Lock slots | Seven sessions on three nodes take row and named locks without waiting. Each result equals MySQL's. Nodes had 256 MiB or 2 GiB. | 3,000 statements, 2.8 million granted and 1.2 million skipped rows |
| Tables that the load reads first | Three tables are dropped, created in nine layouts, altered and truncated, beside 800 others. | 14 loads. One more stopped at a new MyISAM table, as documented, and the preflight rejected one. |
| Row and span caches | Lookups against MySQL after large transactions, recopies, `TRUNCATE`, partition DDL, renames and snapshot installations, in both directions | 31 runs, 1.8 million compared reads |
| A freeze without the source | The source is killed, stopped or paused at six steps of a switch, with and without the proxy and a leader kill. Errors 1290 and 1213 hid no commit. | 30 attempts, 16,541 acknowledged rows |
| `migrate finish` | Proxied traffic and long reads keep their variables and prepared statements. | 2 runs, no client error |
| A member with lost commits | It stops after a wrong `proceed-without`, and rejoins after a right one. If it needs a snapshot, that replaces its lost rows and their binlog. It served none. | 8 runs |
| Reclaiming space | A full disk of 900 MB with 40 tables, after `DELETE`, `TRUNCATE`, `DROP` and kills. Writes resumed within 6 s. A `DELETE` can get error 1114 for up to 2 s meanwhile. | 6 rounds |
| Counters from MySQL 5.7 | A nearly exhausted id is deleted, and the table is flushed, rebuilt or renamed. | 42 tables |
| Rolling upgrade from `637b8e9` | While loading, following, after a cutover and after a rollback. Each run has traffic, a wiped node, and leaders and commands of both releases. Three use the proxy, and two MySQL 5.7. | 6 runs, 41,490 acknowledged rows |
| Its backups and commands | An incremental backup is restored, and replayed across the upgrade. Every command and flag of its help still exists. | 2 restores, 35 commands |
| Step-downs and stalled followers | Slow links and pauses on three and five nodes, beside DDL and `LOCK TABLES` | 72 faults, 57,396 acknowledged rows |
| Concurrent cascades | Three actions, with XA, keyless children, another letter case and leader kills. A steady writer without foreign key checks still reaches its cutover. | 48 races: 41 ended equal, and 7 failed the cutover by name |
| Comparison by partition | Unlogged duplicates and changes in six layouts, with a leader kill | 12 planted differences, all reported |
| Omitted Bloom filters | Lookups and duplicate keys on 2 million rows with 256 MiB, also read by `96ea947` | 16,000 lookups |

## Remaining

- Only read: the end of direct blockers at a cutover, the replica's login on an empty node, the cached quotient, the throttle, certificates with a byte order mark, and the new messages and checks of the commands.
- Not tried: concurrent cascades during a load or on MySQL 5.7, the refusal of interval units as names, separate machines, and a power loss.
