# Independent check of the binlog's consumer, compressed logs, term proofs and account records

The checker wrote none of the code. The check covers the cluster's changes from `89daf07a` to `2769c61b`. The host was overloaded, so no time limit was judged.

## Promises

| Path | Promise |
|---|---|
| Compressed entries, write pacing | P1: an acknowledged write survives the loss of a minority and a power loss of all. Replicas have equal bytes at one index. |
| The binlog's consumer and its frames | After a crash the same bytes return, with the same names and positions on every node. A dump never skips. Corruption is repaired from a peer. |
| Archive, replay, rollback | They have every acknowledged write. A replay refuses files that end inside a commit. |
| Term proofs, root's reads on a follower | P4: reads are linearizable. An acknowledged `REVOKE` or DDL applies to later statements. P7: an old disk proves nothing. |
| Spilled changes | Results, unique keys and foreign keys are as without a spill. |
| Snapshots and pins | A transfer never mixes two checkpoints, and installs atomically. |
| Account records | Statements and logins give the same results as before. |
| Upgrade | A cluster of `89daf07a` upgrades node by node without loss. |
| A full disk | A node restarts, reads and drops tables, and resumes unaided. |

## Findings

Both were regressions. Reading found them, and real processes confirmed them beside `89daf07a`. No fault run showed either.

1. **Root read a table after its `DROP` was acknowledged** (`e327186b`). In an open transaction on a follower with 100 ms links, the first read of a table returned the snapshot's rows after a
   `DROP`, `TRUNCATE` or `RENAME`. `89daf07a` gives error 1146 or 1412. The read skipped the refresh, took its metadata lock, and then counted as a reader that the DDL had passed.
   `8c50fc58` refreshed for the names that DDL had marked, which left a node that was silent during the DDL. `9cd5a022` refreshes at each table's first read. All eight cases then equal `89daf07a`.
   Test: `TestTransactionOnALaggingFollowerSeesAcknowledgedDDL`.
2. **A replay silently omitted the last frame** (`356a1a2a`). With 10 bytes cut from the last compressed file, or one bit flipped in its last frame's header, `restore --replay-from` succeeded with
   100 of 200 transactions. `89daf07a` refuses both. A sync ends a frame at a transaction's end, so the rest looked complete. Since `b38ea3e9` the reader fails unless an intact frame ends the file.
   Test: `TestLostLastFrameIsReported`.

The second fix has a cost. A crash leaves frames after the synced size, and the replay overwrites them. If it writes fewer bytes than they had, a remainder follows the last frame. A replay ignores that after a
Rotate event, but refuses it in the last file, and `binlog decompress` fails after its complete output. No run showed this. Recovery now truncates the file.

## Recorded histories

Clients append unique tokens, and record each request. The check requires that acknowledged tokens occur once and that the dependency graph has no cycle. At the end all nodes have one hash,
and without a source also equal binlog files after decompression. **No run had a violation.**

| Nodes | Faults | Count | Successful transactions |
|---|---|---|---|
| 3, on loop devices | Power loss of one and of all, old disks, damaged files, kills, long outages | 24 | 57,348 |
| 5 and a non-voter, in zones | Full and one-way partitions, pauses, old and wiped disks, replacements | 60 | 75,321 |
| 3, with MySQL 8.4 and the proxy | Kills of all, wipes, partitions, pauses, during 7 cutovers and 6 rollbacks | 51 | 92,617 |
| 3, on loop devices | Full and stalled disks, corruption, power loss of all and during a snapshot, backups | 43 | 118,626 |
| 5, with TLS, after both fixes | Power loss, old and wiped disks, partitions, slow links, replacements, frequent DDL | 57 | 127,225 |

In the third run, two more cutovers timed out before they began. Two writes on the source waited 3.2 and 4.5 s, one until its lock wait timeout. P10 is not confirmed.
One cause was reproduced later: a follower was paused within a proxied `UPDATE`'s transaction, and a direct write of that row waited until its lock wait timeout of 8 s. The run had the proxy and pauses, but its logs are gone.
The leader could end the source's sessions of a member that it cannot reach, which their connection attribute names. Within 2 s, that would also abort transactions at each short stall; it is not built.
One node was killed twice within a snapshot's installation. It skipped the compacted entries, and restored its binlog from its peers.

## Other runs

| Run | Result |
|---|---|
| Two rolling upgrades under forwarded transactions, `REVOKE`, DDL and an archive; one with kills and large transactions, one with wiped nodes | 16,576 acknowledged writes kept, 394 revokes enforced, equal binlogs, and a restore of the archive equal to the cluster |
| 21 stops of one or all nodes, timed just after a transaction of 40,000 rows, on three nodes and on one | Equal binlogs, an empty `gtid_purged`, and an equal restore |
| 10 corruptions of compressed files: payloads, first and last headers, zeroed ranges | Nine repaired by a dump, one never read as corrupt; all files equal afterward |
| Three snapshots whose sender died at two thirds, two also with a kill of the receiver | Each continued from another sender with 34 of 97 MB, and had the cluster's hash |
| A restart on a filled disk directly after a large transaction, also as an upgrade | Reads and `DROP` worked, and the binlog was complete. Once, inserts were still refused 12 s after the `DROP`, and resumed after the filler was removed. |
| 4,710 random statements on unique and foreign keys, with savepoints and 17 spills, against `89daf07a` | No difference |
| 3,610 random account statements with unusual names and restarts, against `89daf07a` | No difference |
| 16,773 transactions on tables without a key, applied by 8 workers of MySQL 8.4 without commit order | Equal rows, no retry |

## Changed tests and promises

- `test/faults`: no limit, workload or seed changed. Two mutations follow moved code, and two suites now run in parallel with others.
- `TestPinnedLogThrottlesWritesNearTheDiskBudget` went with the throttle. Its requirement of one installation stays in `TestPinOutlastsARestartOfTheReceiver`. A pin beyond its budget now costs a delta instead.
- `padValue` is now incompressible, so the tests of slow links send as many bytes as before. `TestPeerOfAnUnsupportedReleaseIsRejected` is as strict as the test that it replaces.
- **One guarantee is narrower:** a rolling upgrade starts at `89daf07a` instead of `637b8e9`. By [the plan](stored-format-plan.md), the scripts that upgraded three nodes of earlier releases now open one,
  so they no longer test several nodes on such data. They were not compared one by one.

## Not checked

- Only read: login admission, warm caches, write pacing, GTID set digests, and the release of a pin.
- A binlog backlog near 8 GiB or above a full disk's reserve, `recover`, a standby, and an upgrade during a migration.
- Torn or reordered writes. The power losses dropped all unsynced data.
