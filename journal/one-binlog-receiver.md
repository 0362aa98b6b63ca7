# One binlog receiver

This is a design. It is not built.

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
