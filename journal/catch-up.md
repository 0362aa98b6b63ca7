# Catch-up speed

## Problem

The stream must outrun a source at 6,000 tx/s by a wide margin, keep commit order, and check every before image. A durable MySQL
replica does 7,300 sysbench tx/s. The targets were 70,000 tx/s for sysbench and 30,000 tx/s for the freight workload.

## Roofline

One dump thread feeds the stream. Reading and framing its output without applying anything gave 169,000 and 198,000 sysbench tx/s
(1.7 KB each) at 7 µs of our CPU per transaction. For freight (14 KB each), a 16 MB batch arrived at best every 50 ms or so, which is
about 39,000 tx/s. Nothing on our side can beat these.

## Design

Decoding and the reads of before images are parallel and speculative. The one sequential stage does a hash lookup and a `memcmp`
per row. It needs no dependency tracking, so hot rows make it faster, not slower. A decoder notes two counters before it opens its
view: the last applied batch, which says how long pending rows must be kept, and a generation, which DDL, ingestion and invalidation
advance. A group of an old generation is decoded again, so DDL needs no barrier in the reader.

Groups end where the socket has no more data, and a batch grows while its predecessor replicates. There are no timers.

## Experiments

The first version had 2 MB batches in the log. In one process it did 66,000 sysbench tx/s. The limit was the serial insertion into
Pebble's memtable, 12 µs per transaction, which every member repeats.

Five nodes on an otherwise idle 32-core machine, two rounds with the order rotated, data verified after each run
(`go run ./bench --measures catch-up,catch-up-freight`, backlogs of 300,000 and 80,000 transactions), in tx/s:

| Batch | sysbench uniform | Freight |
|---|---|---|
| 2 MB in the log | 58,021 and 64,962 | 14,390 and 8,591 |
| 16 MB in the log | 58,173 and 57,363 | 12,248 and 16,153 |
| 16 MB as one sstable (chosen) | 78,409 and 150,285 | 12,388 and 26,038 |
| 48 MB as one sstable | 69,838 and 80,064 | 16,134 and 23,828 |

Two rounds with this spread rank the designs only roughly. The log-only design is the parent of commit e5b9c9a, and batches
below 4 MB still take that path, so a caught-up stream creates no files.

Wrong guess: in one process, 16 MB in the log was the best variant (115,000 against 55,000 tx/s for files). That harness has no
replication, so it hid the cost that files remove.

The remaining changes were measured on a machine with a load average of 25 to 50, so CPU time is the more reliable figure:

| Change | Gain by itself |
|---|---|
| Prefetch through one iterator with `SeekPrefixGE`. `Get` opened every overlapping L0 file again for each key, 35% of all CPU time. | One process, CPU per transaction: uniform 172 to 94 µs, pareto 75 to 64, freight 256 to 208 (one run each) |
| Six batches in flight, not four. One takes about 130 ms to build, 80 ms to replicate and 30 ms to commit. | Five nodes, freight: 19,354, 25,430, 18,563 to 28,276, 24,269, 22,549 tx/s |
| No prefetch for keys that a pending batch has, through a lossy lock-free table | The leader's CPU for 80,000 freight transactions: 19.2, 20.7, 18.7 s to 16.9, 16.4, 15.9 s; throughput within the noise |
| Batch size from the memory budget | See below |

With `--memory 1GiB`, 4 MB batches gave 14,000 freight tx/s and twice the CPU time on every node, and 16 MB batches gave 27,400 with a peak of 1,032 MB.
With 256 MiB, 4 MB batches made the garbage collector thrash (3,000 tx/s). 1 MB batches gave 5,700 tx/s, on a smaller data set.

## Left

Freight stays below 30,000 tx/s in these runs. Compaction is the largest cost (24% of all CPU time), then prefetch. DDL that builds an
index stops the stream for its duration.
