# Independent check of large cells, prepared entries, predictions, the log during a transfer and stop records

It covers the cluster's changes from `77ce4430` to `9767ea47`. The checker wrote none of them. Reading found the first four problems below; random faults found none.

## Promises

| Path | Promises |
|---|---|
| Large cells and blob files | P2, P3, P9. Replicas hold the same rows. A disk error never gives a wrong answer. Backups and partial restores are whole. A rolling upgrade loses nothing. |
| Prepared entries | P1 to P3. The state does not depend on the batching of the apply. |
| Predicted statements | P4. A transaction gives the same results through a follower. Error 1213 means that nothing was applied. |
| Handover for capacity | A planned leader change fails no young transaction. |
| The log during a transfer | P1, P5. A running majority recovers by itself. A transfer resumes after a crash of either side. |
| Stop records | P7, also under clock skew. |

Weaker than at `89daf07a`:

- After a planned stop beside a dead voter, and the loss of a holder, a majority with valid witnesses waits up to 45 s. In a container that has kept its witness it [needs the operator](containers.md#cost).
- A predicted `UPDATE` returns under a global read lock, and may get its error as 1213 at the next statement. [clients.md](../docs/reference/clients.md) says so.
- Problem 3 remains while the surviving voter runs `89daf07a`.

## Found

| | Problem | Evidence | State |
|---|---|---|---|
| 1 | A member that replayed the first entries in one batch stored wide rows inline. The stream's files omit unchanged large cells by the leader's storage, so those rows became unreadable on that member. | Real processes: a wiped follower and a backlog gave error 1105. | Its author fixed it at the same time, in `58ce4627`. |
| 2 | With a clock behind the stored incarnation, two starts from copies of one directory took the same number. The old copy claimed the stop record again and took part in Raft. | `TestStopRecordIsClaimedOnlyOnceAfterTheClockIsSetBack` | Fixed: the step is random, so two starts collide once in 16 million. |
| 3 | A running majority [waited forever](log-during-transfer.md) after the death of a snapshot's source. | `TestTransferContinuesFromAVoterThatLacksTheCommitIndex`. One attempt on real processes did not meet the condition. | Fixed |
| 4 | A member without its snapshot could become the leader. Its log may skip changes of the members; in the test it learned them just in time. | `TestMemberWithoutItsSnapshotNeverLeads` | Fixed |
| 5 | After `SET TRANSACTION READ ONLY`, `BEGIN`, a read, and a `SET autocommit = 1` that ends the transaction, the next `SELECT ... FOR UPDATE` gets 1792 on the leader, and succeeds on a follower. | One of 187 random sessions. It was not reduced, nor run on MySQL. | Open. `89daf07a` does the same. |

## Recorded histories

The history checker got two tables, one without a key, whose stored generated column changes between 128 bytes and 9,600 with every few appends. Readers verify it by the primary and a secondary index.
Schema changes rebuild those tables and add a large default. Clients use every node, with text and prepared statements.

| Run | Nodes | Faults | Their count | Successful transactions |
|---|---|---|---|---|
| No source | 3 | Kills, pauses, partitions, empty and old disks, snapshots, `KILL QUERY`, backups | 33 | 93,582 |
| Rolling upgrade from `89daf07a` | 3 | Kills, pauses, partitions, empty and old disks, snapshots | 47 | 105,770 |
| MySQL 8.4 with the proxy, 5 cutovers | 3 | Also corrupt files, recopies and crashes of the source | 57 | 67,129 |
| ext4 on loop devices | 3 | Power losses, also in a transfer; full disks; damaged files; an old copy of a stopped voter | 23 | 102,055 |
| Rolling upgrade during a migration, 7 cutovers | 3 | Kills, pauses, empty disks, recopies | 93 | 162,274 |
| Slow snapshots | 5 | Kills, partitions, replacements, old disks | 42 | 189,678 of all outcomes |
| At `9767ea47`, no source | 3 | As in the first | 27 | 84,836 |
| At `9767ea47`, rolling upgrade during a migration | 3 | Also old disks and crashes of the source | 61 | 88,306 |

The counts include steps that did nothing, such as an upgrade after the last one. No record has a violation. The run with five nodes did not compare its binlog files: `SHOW BINARY LOGS` waited for their restore for over a minute, at the run's limit of 10 MiB/s.

## Differential runs

- **Wide rows against MySQL 8.4.** Four seeds, with FULL, MINIMAL and NOBLOB images, and 880 random queries each, before and after a cutover. Values lay around the limit of 1 KiB. Whole and partial restores followed, and a flipped, a deleted and a truncated blob file. No answer differed.
- **A follower against the leader.** 187 sessions of 25 random transactions made 2,497 predictions, none of them wrong. Problem 5 was the only difference.

## Changed tests

| Change | Verdict |
|---|---|
| Corruption tests also choose blob files | As strict. Those that take the largest file may now miss an sstable. |
| `startPinningCluster` accepts a pin above the snapshot's index | It follows from the design, and `TestPeersCompactTheirLogsDuringATransfer` bounds the installs. |
| The events' check attributes one run to a late copy | It accepts one history that it refused, only while such a copy exists. Four negative cases cover it. |
| `resend_empties_table_of_promoted_standby.py` has a generated column | Needed: the earlier script now times out, because a resend of equal rows sends none. |
| `TestFollowersReadTheLeadersWorkingSetWithoutAClient` counts blocks from before the insert | Weaker, since the insert's lookups alone may satisfy it. It is no fault test. |

## Not tried

- The handover for capacity, except by reading. It uses the existing planned transfer.
- Stop records in real containers. The second mode, with the witness's location, was read and ran only in the last histories.
- A follower's prediction counters during `KILL` and the upgrade. Those histories send predictable statements, also prepared ones, but did not count them.
- A full disk during a blob file's rewrite, the archive's replay of wide rows, MySQL 5.7 and MariaDB, staged and full-text indexes, and data larger than the caches.
