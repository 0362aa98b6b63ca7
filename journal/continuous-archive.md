# The continuous archive, object stores and standby clusters

**Problem.** A lost cluster lost every write since the last manual backup. A replay needed the original cluster, and backups went only to a local directory, as base64 in JSON, at under 100 MB/s.
A model that tried the product as a DBA would ranked this first among its gaps.

## What is shipped

Only the first option was built. The others were rejected by reading the code.

| Option | Result |
|---|---|
| The binlog, read through the node's own dump interface | It reuses retention, repair from peers, and the existing replay. `mysqlbinlog` can search it. It lacks a source's transactions, `SET GLOBAL` and root. |
| Raft entries and their bulk files | Complete. But the log has no backfill after a snapshot installation, and a restore of single tables would have to filter sstables. |
| Only incremental backups | They upload all output of compactions, and reach no moment between them. They now cover only what the binlog lacks. |

The cost: writes after a cutover are restorable only once one more incremental backup ends. The old source has them meanwhile.

## Fencing

Conditional writes differ among S3 servers and network file systems, and do not stop a delayed `DELETE`. So no request depends on a lock; `internal/node/archive/layout.go` has the invariants.
Names of plain content hashes are unsafe: a deposed leader deletes a file that it saw unused, just after its successor has reused it. Names with the term are safe,
but a leader that is elected again could not reuse an unfinished upload. Names with a replicated generation have neither problem.

`TestDelayedRequestsOfDeposedLeadersDamageNothing` interleaves the requests of many leaders, and verifies the archive after each.
It found a case that had been dismissed as too rare: a late manifest counted again once its replacement had expired. Fence objects fix that.
The test fails without the fences, without the rule for reuse, and without the generation bound of pruning.

A fault test found that the status promised too much. It took a backup's time as the recovery time, but that is read after the checkpoint, so some earlier commits are missing
until the binlog is shipped. The recovery time now advances to the start of the backup. Only a head can cover a stop time.

## Other choices

| Choice | Reason |
|---|---|
| minio-go | One small client. gocloud.dev was not tried. |
| One streamed request for each file | It needs no buffer, and a crash leaves no parts. The reader withholds the last bytes until the checksum matches, so no wrong object is stored. |
| The machine's role only with `?credentials=role` | Missing credentials then fail at once, without a request. |
| The node verifies the blocks of an sstable | The command has no local copy to verify. |
| Single tables: sparse placeholders, then excision | The checkpoint's own manifest gives each file's key range, so the backup format is unchanged. One table needed 4.3 MB of 269 MB. |
| Single tables: all DDL is replayed on empty tables | `CREATE TABLE ... LIKE` and foreign keys need the other definitions. Only a rename or exchange into a named table must be rejected. |
| A standby is a migration without a load | The way back is the same operation, because the former primary is an earlier state of the new one. It keeps the comparison before a cutover, which costs a scan after each start. |

## Measurements

`docs/backup.md` has the figures. The backup is bound by its default rate limit. The replay is the migration's stream, and misses the target of five times the write rate.
One goroutine decompresses and verifies the events, in 33 µs for each freight transaction, which bounds the replay at 30,000 tx/s. A concurrent zstd decoder was tried on a busy host, with 7,000 transactions:
a restore took 1.1, 0.8 and 1.2 s instead of 1.3, 2.2 and 2.3 s, but reading alone took 0.41, 0.20 and 0.46 s instead of 0.24, 0.27 and 0.25 s. That proves nothing, so it was not kept. Decoding whole segments in parallel is the next step.
The first directory store called a helper whose writeback covers only `WriteAt`, so each file was synced in one burst. It now uses `diskfile.CreateLarge`. That change was not timed by itself.

## Deleted manifests and failed backups

Nothing distinguished a deleted manifest from a pruned one. A list of retained backups in the head would need a write before each pruning, which a full store rejects.
So each manifest has an empty marker, which is written and deleted first.

The files of failed attempts could fill the store, after which no attempt succeeded. Deleting them was unsafe, because a late manifest might refer to them.
A leader now confirms its leadership between the marker and the manifest. A generation without a marker can therefore get no manifest, and may be abandoned.
The simulation found a flaw in the first design: a leader that was deposed while it abandoned a generation left no fence, so a late marker counted as a missing backup. The next backup now writes that fence.

Copied binlog files could end between two GTIDs of one commit, and only the second said that they belong together. The first now has a flag too. It changes no position, and MySQL ignores it.

## Open

- A node of another site or a follower could take the archive's backups, which would keep them incremental across leader changes.
