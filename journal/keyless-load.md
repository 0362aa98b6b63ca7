# Loading a table without a key

## Problem

One connection reads such a table, and a leader change lost all of it. In a timeline of `mixed`, the table started over after the kill, shared the throttle equally with the others, and was then read alone for the last third of the takeover.

## Options

Processor time of the source for 1.7 million rows of `audit_log` in its buffer pool, single runs:

| Query | CPU, s | Design | Decision |
|---|---|---|---|
| Plain scan | 1.7 | Start over | Before |
| Ranges of a secondary index | 6.2 | Parallel and resumable, like a key | Not built: 3.7 times the cost on the resource that limits the takeover, and random reads once the table exceeds the pool |
| A filter that rejects every row | 1.2 | Each reader takes a share of the row hashes; or compare counts by bucket after a failure | Not built: each reader, and each count, costs 70% of the whole copy |
| `OFFSET` past the end | 0.8 | Two readers, of which one skips two thirds | Not built: 1.5 times as fast for 32% more CPU, and a busy source has little more than one core to spare |
| | | Skip the copied rows after a failure | Chosen |

So the read is resumable and not parallel. It no longer pauses for the reads of other tables, and is never compressed, because one thread of the source limits it.

## Why skipping is exact

The first idea was to trust InnoDB's order of row IDs. That fails: an insert can commit late in the middle, and with two equal rows the binlog does not say which one changed.
A digest of the skipped rows would cost as much as sending them. `load/prefix.go` instead proves the result by counting, with one scan of the cluster's row-hash index.
Two tests make the ambiguous delete and update, and require the restart.

The price is that a before image that the prefix lacks counts as a row that is not copied yet. An unlogged write to a copied row, followed by a logged one during that window, is therefore found only by `migrate verify`.

## Gain

With 700 MB and the leader killed after 4.7 s, both versions took 14.1 s: only 126 of the 352 MB that had been read were committed. The gain grows with the table, up to a quarter of the source's time for a kill at the half.

## Beyond the buffer pool

The options were measured again on 300 MB with a pool of 32 MB, since a source with idle cores could afford them.

| Query | CPU, s | Page reads |
|---|---|---|
| Plain scan | 3.9 | 32,600 |
| One range of a secondary index on the ID | 18.5 | 216,000 |
| The same with multi-range reads | 17.8 | 219,000 |
| `OFFSET` past the end | 2.2 to 2.4 | 32,600 |

Eight sessions had inserted the rows, so the index follows their order only roughly. Five readers of the index would just equal one scan, and a row that a damaged index lacks would be missed by the load and the comparison alike.
Readers that skip can be at most 1.7 times as fast, and each reads the skipped pages again. So one connection still reads such a table.
