# Row locks on private write sets

## Problem

Applications written for InnoDB expect to wait on a hot row, not to abort, and expect locking reads to
exclude phantoms. InnoDB gets both from uncommitted rows that sit in the shared B-tree. Ours must not:
storage holds only committed state, so that apply is identical on every member.

## Options

1. Optimistic validation at commit. Rejected without a build: with skewed keys it turns waits into 1213.
2. Range locks that conflict with each other. Two `FOR UPDATE` scans of an empty range would block, which
   InnoDB's gap locks do not, and queue workers with `SKIP LOCKED` would serialize.
3. Chosen: row locks by primary key, plus two per-table structures. An insert publishes an intent for
   each new index entry; a scan publishes the gaps that it passed. Whichever comes second waits.

A scan's reader may be older than a lock that it has just waited for. Each table has a commit counter; if
it moved, the scan reopens its reader and seeks again. Repeating until the counter stands still would
starve on a busy table, so the scan also accepts an entry whose gap and row it locked before the reopen.

Gaps cover the searched range only. Extending them to the neighboring rows, as InnoDB does, costs a seek
and buys only more waits and deadlocks.

One mutex guards the lock table. Deadlock detection, gaps and intents all need a consistent view, and
each operation is a map access. The detector skips the queue of a lock when it has already visited all
its holders, which keeps a row with thousands of waiters from costing quadratic time.

## Releasing locks once ordered

Locks are released when the transaction has its position in the log, not when it commits. A successor is
ordered after it in the same term, so it cannot commit without it. What remains is that uncommitted
values must not reach a client: each read of the pending overlay records the ticket that it hit, and the
statement waits for that ticket. An autocommit write skips the wait because its own commit implies it.

At first an `UPDATE` inside an explicit transaction always waited, while holding the row's lock. That put
one quorum round trip into every hold of a hot row, and sysbench with Pareto keys ran slower than one
MySQL. Measured with `oltp_write_only`, five nodes, 64 clients, 8 tables of 50,000 rows, builds
alternated on a busy 32-core machine:

| Option | tx/s | Always waiting, same run |
|---|---|---|
| Never wait after a write (upper bound, not kept) | 2784, 2681 | 714, 692 |
| Trial on the committed row (chosen) | 2149, 2916, 2671 | 1050, 1241, 980 |

Never waiting is wrong: the affected-row count, or the absence of an error, can depend on the uncommitted
value (`UPDATE ... SET balance = balance - 10 WHERE id = 1 AND balance >= 10`). So the statement runs a
second time on the row's committed version, without effect. If the answer is the same, the client learns
nothing uncommitted and the wait is deferred until the transaction reads its own changes or takes a
snapshot. The second run happens only when the row is pending. p99 fell from 332 ms to 126 ms, and
`oltp_read_write` rose from 882, 898, 871 to 1817, 2306, 1474 tx/s.

## What the next holder sees

Waiting for the pending rows that were read is not enough. InnoDB releases a lock after the commit, so the next holder's
snapshot has all writes of the previous one, also when the locked row did not change.

| Option | Cost |
|---|---|
| Wait for the epoch's last commit, or the table's | A commit latency for each `FOR UPDATE` on a busy table. Not built |
| Keep locks in the table until their commit is applied | A second pass under the lock table's mutex. Not built |
| 16,384 slots by the hash of the lock's key, each with the last releasing commit of each mode (kept) | One hash for each lock. With 1,000 pending locks, 6% of locking reads wait for an unrelated commit |

Gaps have one slot for each table. Writes never wait for the slot, so hot rows are as fast as before.

## Grant order

On separate machines, with 256 clients 2 ms away and Pareto keys, writes ran at 390 tx/s against 880 for
Group Replication. The hottest row of a table is in 7.6% of the transactions and is held for three round
trips, which allows about 2,000 tx/s. The rest was a convoy: in arrival order, the holder of one hot row
waits through the whole queue of another.

A free row now goes to the waiter whose own locks have the most waiters, counted directly and not
transitively. `BenchmarkHotRows` reproduces the case in one process:

| Order | tx/s | p99 | Deadlocks for each transaction |
|---|---|---|---|
| Arrival | 265, 270, 270 | 4.8 to 5.1 s | 0.09 |
| Most blocking, oldest passed over at most 16 times (kept) | 962, 1211, 1199 | 0.8 to 0.9 s | 0.004 |
| At most 4 times, 64 times, no limit (one run each) | 920, 926, 929 | 1.0, 1.3, 1.1 s | 0.003 |

On five local nodes, `oltp_write_only` with 256 clients rose from 1119, 1011, 932 to 3027, 3686, 4439 tx/s.
Table, global and named locks keep arrival order, so that writers cannot pass a schema change.

## Evidence

`TestConcurrentSerializableTransactionsEqualTheirSerialExecution` runs 4,000 random transactions on 40
keys from 8 clients with leader changes, and replays them on a model in commit order. Planted bugs:

| Planted bug | Caught by |
|---|---|
| No gap locks | The serial replay |
| No reopen after a commit | The serial replay |
| No wait for the pending rows read | `TestAnswerWaitsForThePendingRowsThatItRead` |
| Shared instead of exclusive lock on a unique value | Nothing at first; the window is a few microseconds. `TestOneOfSimultaneousInsertsOfAUniqueValueSucceeds` was added and catches it |
