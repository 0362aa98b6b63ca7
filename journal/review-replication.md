# Review of replication, commits and the read loop

An independent reading of what changed since the first release (95ef8f9) in `consensus`, `commit`, `txn`, `statemachine`,
`storage`, `command`, `sqlserver`, `mysqlwire`, `node` and `eventloop`. Figures are from a 32-core machine at a load of
about 60.

## Faults

| Fault | How it showed | Fix |
|---|---|---|
| Commits are acknowledged before their apply, but the trial of a hot-row statement took the applied row as the committed one. A row count could then agree only with an uncommitted version and an outdated one. | `TestDryRunSeesAcknowledgedCommitsThatAreNotApplied` read 100 after 105 was acknowledged. | The trial waits for the apply of what was acknowledged before its statement began. |
| An upgraded leader wrote entry format 2 for a transaction above 1/64 of its memory. The first release accepted such a transaction, and stops at that entry. | The old binary exits on `format-2.tar.gz` with "format version 2, expected 1". | Reports carry the newest format. While one is old, a transaction is a plain entry, and gets 1197 above 63 MiB. |
| Session state from an old node has no `sql_mode` for each `PREPARE`, so a new node parsed the statement with an empty one. | `TestRollingUpgrade`: `\|\|` became `OR`, and a wrong value was stored. | The session's mode is the fallback. |
| The loop takes any text that starts with `SELECT` for a read. Each one that waited for a lock or for the leader stalled the loop until the monitor noticed, 1 to 2 ms later. | 300 blocked `SELECT FOR UPDATE` on four processors delayed another client's read by 210 to 305 ms. | Such a statement replaces its worker first: 25 to 48 ms. |
| Each spilled transaction had 16 MiB outside the budget, so spilling could raise the memory. | 64 open transactions of 20 MB at `--memory 512MiB`: peaks of 548 and 600 MiB. | The 16 MiB come from the shared budget, or else the database gets 2 MiB: 460 and 464 MiB. The times, 18 and 25 s before and 16 and 41 s after, are too noisy to compare. |

## Options not taken

- **Read the committed row from the overlay** instead of waiting. Merging its runs drops shadowed writes, so it does not have that row.
- **An upgrade order, followers first.** A failover in the middle makes an upgraded node the leader anyway.
- **Lower the score of a connection for a mistaken statement.** One statement in nine would still stall the loop.

## Rolling upgrade

`TestRollingUpgrade` starts five nodes of the first release and replaces them one at a time under the freight workload, two
of them without a witness. After each, an upgraded and an old node lead in turn, and every node writes a row that the next
one must read. Its first version passed although the `sql_mode` fault was there: strictness follows the session, and only
a mode that changes parsing shows the fault.

## Suspected, and found correct by reading

- A read ticket is requested only after its whole command has arrived and the previous one is answered, and serves one statement.
- The commit index is published before any proposal is reported as committed, so a later read on any node covers it.
- A socket's ownership passes without a lost event, and TLS treats `EAGAIN` as temporary. The loop had no tests of its own; it has now.
- `RowFiles.FileCount` is decoded as a count that the remaining bytes bound. The file references follow it, so the bound holds.
- The barrier of the old-disk rule is an entry that no earlier acknowledgement of the caller covers.

## The race detector

It reported no race. With 32 tests in parallel at a load of 60 and of 120, one and then 16 tests of `consensus` failed: their
election timeout is 100 ms, and handshakes alone timed out. With `-parallel 4` at a load under 50 all passed. In one failure a
leader removed a live member while another was dead. The test had requested that removal; the cause is the first fault below.

## Second review, against the libraries' sources

| Fault | How it showed | Fix |
|---|---|---|
| The guard of a removal counted a voter as reachable for two election timeouts after its last report was read. Removing a live voter in that time left a configuration without a quorum. | `TestRemovalDoesNotCountADeadVoterWithARecentReport`: the removal succeeded. | The leader asks the remaining voters and needs the answers of a quorum. A shorter timeout would only narrow the interval. |
| A scratch database flushed before its bytes reached Pebble's stall limit. But a batch of half a memtable or more is queued separately and also rotates the memtable (`db.go`: `makeRoomForWrite`), and `maybeInduceWriteStall` counts whole memtables. On a full disk that stall does not end. | `TestScratchReportsAFullDiskForEveryValueSize` blocked with values of 130 KiB and 1 MiB. | The memtable stall is disabled there, since the writer bounds itself. Charging large batches more would not do: `AsyncFlush` stalls too. |

No timer or report starts a removal: only `RemoveMember` does. A join replaces a voter only at the request of a process that has
that voter's peer address.

Read in Raft 3.7.0 and Pebble 2.1.7, and found correct:

| Assumption | Source |
|---|---|
| A committed entry is durable on a quorum. | `raft.go`: `send` holds every `MsgAppResp` until the append is done, also the leader's own from `appendEntry`. The appender delivers them after its sync. |
| The entry answered at commit is the proposal's. | `raft.go`: `appendEntry` only appends, in the leader's term, and `markCommitted` runs only on the leader of that term. `log.go`: `maxAppliableIndex` excludes unsynced entries when writes are asynchronous (`rawnode.go`: `applyUnstableEntries`). |
| A read index follows a commit in the leader's own term. | `raft.go`: `becomeLeader` appends the entry at `termStartIndex`, so `hasCommittedInTerm` equals `committedEntryInCurrentTerm`. `log.go`: `maybeCommit` requires the term to match. |
| An unverified node does not vote. | It has no replica. Afterwards it is given a vote for itself, so `canVote` in `raft.go`: `Step` is false for that term, and the floor is checked before `Step`. |
| A pooled iterator may get new bounds. | `iterator.go`: `processBounds` copies them. `SetBounds` keeps the position if they are equal, but the first move is always absolute. `SeekPrefixGE` steps forward only for a greater key. |
| `NextPrefix` equals `Next`. | `iterator.go`: `NextPrefix` refuses an upper bound with a suffix, and the default comparer has none. It ends an iterator in prefix mode, and those are pooled apart from the scans. |
| Iterators of one snapshot may run concurrently. | `snapshot.go`: `NewIterWithContext` reads only the database and the sequence number. `Clone` and indexed batches are not used. |

## Limits that remain

- An autocommit read that blocks, on a disk or in `SLEEP`, delays the loop by up to 2 ms before its connection's score moves it off.
- A voter that fails between its answer and the commit of a removal can still cost the quorum until it returns.
- A second process with a voter's peer address replaces that voter if the leader has read no report from it for an election timeout.
- Each transaction may hold 2 MiB beyond the shared budget.
- A leader knows nothing of the release of a member that has been down since before its own start.

## Design

`consensus.signal` has named fields, and a test fixes its encodings. Files with several jobs were split: the proposal queue,
the entry decoder, and in `txn` snapshots, the write gate, savepoints and lock modes.
