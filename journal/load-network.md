# The links during a load

## Roofline

For each byte of freight rows, the leader receives 1, or about 0.31 with the source's compression, and sends 0.55 once. Each follower receives 0.55 and relays 0.41 on average.
The test machines' links carried 200 to 260 MB/s in both directions together, and less when their hosts were busy: the same idle load of 7.8 GB took 67 s and, three minutes later, 108 s.
Without compression that bounds a load at 130 to 170 MB/s. It reached 100 to 158 MB/s, while the leader used 0.9 cores.

## Options

| Option | Busiest link for each byte of rows: plain; compressed source | Decision |
|---|---|---|
| Before | 1.55; 0.96 | |
| Every node reads the source | 1.08; 0.94 | Not built. It gains nothing with a compressed source, and without one the source's own link carries 1. It needs snapshots, their watchdogs and the throttle on every node. |
| zstd in the sstables | 1.31; 0.62 | Refused earlier, for its cost to every read (load-speed.md). |
| Huffman coding in transit (chosen) | 1.40; 0.71 | Stored Snappy files shrank to 73% for freight, and to 73% to 80% for narrow rows. Deflate gave 74% and 68% to 70%, so matching again is not worth its time. |

The figures of that table are computed. The gain of Huffman coding was not measured end to end, and 210 MB/s was not reached. By the only runs with it, the machines were shared with 80 others, and a plain TCP stream beside a load carried 32 MB/s.
The idle load then ran at 30 to 130 MB/s. The takeover at 2,000 tx/s, now also with the health throttle, took 296 s against 120 to 124 s before; the shares of the network, the throttle and the coding in that are unknown.

## The relay

The leader chose the follower with the fewest downloads. A slow relay finishes its own download before those that wait for it, so that rule favors it; one sample had a follower sending 152 MB/s and the other three nothing.
Forwarded transfers now count too. This was not timed alone.

## Integrity checks

Verifying a file before it is sent, acknowledged and applied took, in profiles of 10 s:

| | Leader | Follower |
|---|---|---|
| Freight | 0.33 s, 3.5% of its processor time | 0.31 s, 7.4% |
| Narrow rows | 0.44 s, 0.8% | 0.69 s, 1.7% |

The files were in the page cache. The check before apply delays every later entry, so it runs on four files at once.

## The loss on wide rows

Against d233862, `freight` ran at 0.82x and `large` at 0.58x. The health throttle was the suspect, which was wrong. A timeline of each node's link showed the leader's saturated from start to end.

The runs below put the source and three nodes into network namespaces on one busy host, with their data in memory, a round trip of 2 ms, and one rate for both directions of a node. The leader was killed halfway. Each is a single run.

The source sent 3.4 GB for 2 GB of `large`, for three reasons:

- A snapshot was compressed only if the previous one had used 80% of the measured link. Replication takes a third of that link, so this never happened. d233862 always compressed below 350 MB/s.
- The binlog came twice, uncompressed: for the snapshot's detection of DDL, and again for the stream.
- A range query that reached its time limit sent its rows again.

| `large`, 2 GB, links of 150 MB/s | Takeover, s | Source's cores, from 1.2 |
|---|---|---|
| 4e7f83e | 36.4 | 1.0 |
| d233862 | 32.4 | 1.7 |
| Adaptive compression at level 3, the binlog once, no rows twice | 30.4 | 1.4 |

Those three changes were not timed apart. With level 1 and links of 230 MB/s, `large` took 15.7 s, at a steady 220 MB/s, which is the roofline of 1.03 bytes for each byte.
`freight` took 15.6 to 17.8 s in three runs of different versions, against 19.7 s for 4e7f83e.

| 347 MB of `large` | Source's CPU, s | Sent, MB |
|---|---|---|
| Plain | 0.26 | 347 |
| zstd level 1 | 0.71 | 174 |
| zstd level 3, which the client library fixes | 3.33 | 188 |

These values are hex digits, so level 3 searches for matches in vain. Text gains less.

### When to compress

| Signal | Decision |
|---|---|
| The probe's rate, as in d233862 | It also compresses JSON and narrow rows, which the source's CPU limits |
| The share of the link that the last round used | The cause of the loss |
| Our read is blocked while the process list shows its session sending (chosen) | It needs no estimate of the link, and follows a change of table within a second or two |

Starting with every read compressed was tried. The table without a key then kept a compressed connection to its end, and ran at 30 MB/s.

### Reading on every node

With five nodes and links of 90 MB/s, `freight` loaded at 110 MB/s, and the leader's link and every follower's carried 85 to 90 MB/s. A follower must receive each byte and relay most, so reading on the followers would gain nothing. It was not built.

### Against d233862

Single runs in the same namespaces, with links of 230 MB/s. "New" has the changes above and the [sorting on arrival](load-indexes.md#sorting-on-arrival), and not yet the read-ahead.

| Schema | New, s | d233862, s | Application's p99, ms: new; d233862 |
|---|---|---|---|
| `freight`, 2 GB | 15.8 | 14.7 | 59; 800 |
| `large`, 2 GB | 15.7 | 21.7 | 15; 508 |
| `mixed`, 1.5 GB | 21.3 | 40.5 | 79; 831 |
| `keyless`, 0.7 GB | 12.9 | 20.2 | 83; 389 |

## When the source's cores limit the reads

A load from the built-in upstream on separate machines fell from 1,200 to 400 MB/s. Its samples showed 7 of 8 reads queued for [a slot](admission-control.md), and the source sending 250 to 340 MB/s, so mostly plain rows.
Only the holder of the one slot could be in the state `Sending to client`. That is fewer than the quarter from which reads were compressed. Earlier, with more slots, the link had been the limit.
Encrypting and sending those rows took 55% of the reads' processor time, and more in the network's tunnel. The new throttle, which was the other suspect, does not apply to that source.

The process list cannot show which transport is cheaper. So one read in 65 now uses the other one, and is compared with the last read of the same table. The odds of compression double if it was 1.3 times as fast, and halve otherwise.
The earlier signal still sets a minimum, because equal speeds are not the best mix on a congested link. Where compression is slower, the test reads add 1.5% of its cost. A comparison that reads rows now adapts too.
