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

`docs/internals/archive.md` has the figures. The backup is bound by its default rate limit.

The replay is the migration's stream. At first one goroutine decompressed and verified the events, in 33 µs for each freight transaction of 14 KB, and a second parsed them.
Each row below has three alternated restores of 169,571 transactions into tmpfs, on four cores of a busy host. The times include a backup of 180 MB.

| Design | Seconds | CPU seconds | Peak memory |
|---|---|---|---|
| One file at a time | 10.2, 9.0, 9.2 | 31, 29, 28 | 2.9 GB |
| Four files are decompressed and parsed at once | 7.5, 8.2, 8.7 | 24, 25, 27 | 4.3 to 5.7 GB |
| That, and a collection when the heap has doubled, instead of at five times its size (chosen) | 6.6, 6.6, 7.8 | 21, 21, 23 | 2.3 to 2.5 GB |

The four cores are now the limit. The largest serial stage, the resolver, has 5% of the CPU time, or 6 µs for each transaction.
Two designs were dropped. A concurrent zstd decoder showed no clear gain. Six files that were decompressed at once for one parser left 10% of the CPU time in that parser.

A node checked eight files of a backup at once, which takes every core of a small one. It now uses an eighth of its cores, and at least two. That change was not timed by itself.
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
