# One binlog receiver, and reading on every node

These are designs. Neither is built.

## One receiver

### Problem

In a load, each round's watcher receives the binlog on one connection, and keeps up to 1 GiB of it in memory for the stream. Whatever does not fit, or has not arrived, is sent again.
The [deferred check](deferred-ddl-check.md) lets that connection fall one round behind, and no further. A comparison opens a second connection once the stream delays a check for 2 s.

### Design

A receiver runs for the leader's whole term. It is today's `stream.adaptiveStream`, so it has one or several connections, and it appends to segment files of 64 MB under `spill/`.

| Part | Rule |
|---|---|
| Segment | The events as received, with a checksum, and the GTID set at its start. Not synced, since a new leader starts from the committed set |
| Cursor | Has the methods that the stream's sources have now: `Next`, `SetBeforeWait`, `ServerVersion` and `Close`. One at the end gets the decoded transaction from memory, so the catch-up decodes nothing twice |
| Statement index | In memory: the received set, and each statement with its GTID. It is all that the watcher, `ddl_lookahead.go` and `ddl_backlog.go` need |
| Bound | A share of the free disk. At the bound the receiver keeps indexing statements and stops storing rows. A cursor that reaches that gap opens its own connection, as today |
| Deletion | Segments before the committed set |

The source's side needs no new interface. The receiver uses only `OpenBinlogStream(set)`, `ReadExecutedGTIDSet` and `ReadPurgedGTIDSet`, behind which MariaDB hides. It stripes only where the profile allows a start from any set.

A `DDLCheck` then waits on the index, and a snapshot builds its `ddlHistory` from the indexed statements outside its set. `Snapshot.Renew` no longer depends on a watcher, so it survives DDL on other tables.

### Order

1. The receiver, the segments and the index, for the stream and the snapshots of a load. Deletes `received.go`, `RetainWatcher` and `ShouldRenew`.
2. The comparison. Deletes `Feed`, its backlog and its timeout.
3. The two lookaheads, then the spool, which becomes a second cursor.
4. The relay log and the relay copy. They are replicated, so they need a `Feature`, and their stored records must still open.

### What must stay

- The checks on each new connection for reused GTIDs, a reset binlog and another server. A failure discards the segments and the index, and fails every pending `DDLCheck`: they may belong to another history.
- `ErrWithheld`, and the check for transactions that are only in `gtid_purged`. Both need to know what is awaited.
- A snapshot of a replica (`--load-from`) or of the old source watches another binlog, so a receiver belongs to a server, not to the migration.
- A segment that cannot be written counts as the bound. It must not use the reserve of a full disk.

## Every node works

### Problem

The leader needs 56 processor-seconds for each GB of `narrow` in the load, and as many in the comparison. JSON needs 27 to 30. The profiles are flat, so only more processors help.
That matters only for a source with cores to spare: at 60% of its capacity, four cores allowed one to three reads, or 25 to 80 MB/s of those rows ([figures](health-throttle.md#tail-latency-and-a-minimum-rate)).

### Design

**The leader keeps the snapshot.** Sessions of several nodes would all have to start within one pause of the source's commits, so the slowest node would set the time for which writers wait.
Each would also need a watchdog. The leader instead forwards a range's undecoded row packets to a worker, which costs it about 2 s for each GB. The throttle and the `DDLCheck` stay where they are, and a worker needs no path to the source.

| Step | Where |
|---|---|
| Assign, query, record the `DDLCheck` | Leader. It decodes only the last row, for the bound |
| Decode, check the order, write the sstable, sort the index entries | The worker with the fewest bytes in progress |
| Replicate | From the worker, by checksum as today. The leader downloads its own copy |
| Merge the runs of a group | Every node, through `Epoch.DeriveFiles`, which followers already do. The leader then needs no runs from the workers |
| Commit | Leader, under the load position |

The leader keeps a range's packets until its file has a quorum. After twice the usual time it gives them to another worker and takes the first result, so a slow or dead node costs no second read of the source.

Rows that need more queries stay on the leader: JSON with unknown paths, and indexed virtual values. So do tables without a key, whose row IDs follow the order of the read.

The comparison should come first, because it stores nothing. A worker opens a view at the round's applied index, and computes a range's digest or compares its packets. `verify.IndexService` has the calls and the retries.
It lacks a view at an exact index: the leader must announce that index before it lets the stream continue. Each node's copy is then compared for a share of the ranges, in place of the leader's for all.

If the leader's link is the limit, workers need sessions of their own. That adds their round trips to each pause of the writers, and should wait for a measurement that shows the need.
