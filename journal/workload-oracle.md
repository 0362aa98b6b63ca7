# A workload whose ledger determines every byte

## Problem

The demo must compare data after it has gone on writing to the cluster, when source and cluster no longer match. The fault harness must
judge a snapshot of any node at any moment. A table checksum can do neither.

## Options

1. Pause the writers and compare checksums. That hides the write freeze and leaves the cutover itself unchecked.
2. Check invariants, such as a counter against a row count. That misses damaged payloads and a lost transaction as a whole.
3. Make each transaction a function of (seed, id), let transactions commute, and have each insert a row with its id.

## Decision

The third. The ids visible in a database give its exact expected content, and the ledger says which ids must and must not be there.
Increments commute but are not idempotent, so a double apply shows.

Commuting transactions cannot show a wrong order. The prefix check covers that: it reads the source's binlog with go-mysql and requires
each sample's ids and GTID set to be the same prefix. Lost updates and stale reads are covered by the register and list clients.

## Wrong guesses

- Phrases with 44-bit numbers compressed 4.0x, not 3x; 64-bit numbers are within the test's 2.5x to 3.5x.
- `database/sql`'s `Tx.Commit` takes no context and hangs on a paused server, so clients send BEGIN and COMMIT themselves.
