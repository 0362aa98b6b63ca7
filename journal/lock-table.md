# The lock table's shards

## Problem

One latch protected every lock, intent and gap. The lock table took 73 µs of a TPC-C transaction, which limits any leader to about 13,000 tx/s by extrapolation.
Each open writer holds its tables' intention locks, and every request and release scanned those holders, so the cost also grew with the connections.

## Design

- A lock with more than 16 holders gets a map of them, and a count for each mode. A compatible request then scans nothing.
- A lock holds a short key inside itself, and a scope its first eight locks.
- Locks are in 256 shards. A lock without waiters changes under its shard's latch alone. A lock with waiters needs the table's latch too.
  The deadlock search reads only locks with waiters, so it is unchanged and still finds each cycle when it forms.
- The intents and gaps of each table have their own latch.

## Result

`BenchmarkLockTable`: 12 row locks, 4 intents and 5 intention locks. Elapsed µs for each transaction on an idle machine, three alternated runs of 0.2 s. Each row adds one change.

| | Allocations | 32 open transactions, 1 core | 32, 16 cores | 2,000, 1 core | 2,000, 16 cores |
|---|---|---|---|---|---|
| Before | 38 | 8.7; 8.7; 9.4 | 13.0; 15.8; 12.4 | 57; 60; 56 | 97; 78; 69 |
| Indexed holders and fewer allocations | 22 | 15.1; 9.2; 11.5 | 16.8; 16.9; 14.3 | 14.0; 14.3; 13.1 | 21; 24; 16 |
| Shards, and a latch for each table | 22 | 9.0; 9.0; 9.1 | 7.3; 6.4; 5.5 | 13.3; 13.6; 12.6 | 4.3; 4.3; 6.5 |

I had expected a gain on one core with few holders too. There is none: with 32 holders the map costs at least what the scan did. The effect on whole transactions was not measured.

## Costs, and what was not built

- A scope's locks are released one by one, so `SKIP LOCKED` can see some released and others held. That was already so beyond 1,024 locks.
- While any transaction has spilled its locks, every request takes the table's latch, as before.
- An insert still checks the gap set of every transaction that holds a gap in its table.
- Locks are not pooled. A statement keeps a pointer to a lock that it may release later, and a reused lock would make it release another row.

`TestIndexedHoldersConflictLikeAListOfModes` and `TestShardedLocksExcludeAndEveryDeadlockIsDetected` check the two structures.

## An unexplained failure

One run of the fault suite's seed 1 failed with this change, at a load average of 300 on 32 cores. Writes to the built-in upstream waited 2.3 s during its own `CREATE INDEX`, against a limit of 2 s.
All five nodes had plain reads or writes of over a second at the same time, so a stall of the host is the likely cause. That is not proven.
The same code passed seed 2 beside it, and seed 1 in one more run. The second test above therefore also takes exclusive table locks, and has found no lost wake-up.
