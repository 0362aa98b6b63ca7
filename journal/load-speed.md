# Load speed

All figures are from a 32-core machine that other jobs kept at a load average of 15 to 75, so wall times vary by 2x; CPU-seconds and bytes are steadier. The data is 1.5 GB of freight (400,000 rows) unless stated.

## Where the time goes

| Stage | Wall | CPU |
|---|---|---|
| Read and decode only, 16 connections | 0.37 to 0.52 s | 1.4 s |
| Load into one node in process | 1.8 to 2.9 s (5.2 s at worst) | 9 to 12 s |
| Five nodes on one disk, from `migrate start` to the end of `migrate wait` | 4.3 to 5.6 s (8.7 s at worst) | 12 to 16 s on the leader, 5 to 8 s on each follower |

On the leader, Snappy is 30% of the CPU and system calls 37%; parsing and encoding rows and keys is under 5%. Five nodes wrote 4.7 GB in 3.7 s, while `dd` reached 0.47 GB/s beside the other jobs and 1.6 GB/s alone. So on one machine the disk is the limit.

The first guess was that the serial ingestion, with several syncs per chunk, was the limit. Timing each chunk showed otherwise: 200 to 600 ms reading, 150 to 900 ms replicating, and mostly under 250 ms to commit.

## Compression

Fewer bytes are the only lever on a disk-bound load. Each variant is one line in `storage/options.go`.

| Profile | Stored | Leader CPU | CPU of a full read (verify) | Five nodes, two runs |
|---|---|---|---|---|
| Snappy | 844 MB | 13 s | 6.5 s | 4.4, 8.7 s |
| MinLZ | 824 MB | 12 s | 6.9 s | 4.8, 5.3 s |
| zstd level 1 | 474 MB | 25 s | 15.1 s | 5.1, 7.8 s |

zstd saves 44% of the bytes, but without cgo Pebble creates a decoder for every block, and every cache miss of the stream and of clients would pay for it. On separate machines each node has its own disk and the leader's CPU is the nearer limit. On sysbench rows it saved nothing. Snappy stays; MinLZ is within the noise.

## Small chunks inside the log entry

2,000 tables of two rows took 19.7 and 25.8 s on five nodes, with 21 CPU-seconds on each follower: two files per table, each created, sent, synced and ingested. A chunk under 128 KB now travels as plain writes, which share a group commit: 5.7 and 7.1 s, with 1.5 to 2 CPU-seconds on a follower. Most of the rest is reading 2,000 definitions twice, for the preflight and for the load.

## Narrow rows

8 million rows of 209 bytes with two random secondary indexes loaded in 6.7 s in process and 9.8 s on five nodes. Each chunk adds an overlapping file per index, and the load ended with 27 sorted runs that compaction had yet to merge. Sorting each index once at the end would avoid that, but the stream needs the indexes of copied rows at every renewal.

## Dumps and verification

A 1.5 GB mysqldump file loaded into one node in 2.5 to 3.0 s. One goroutine finds the statement boundaries, at about 1.2 GB per CPU-second, and eight parse and write. Verification took 1.3 to 1.8 s.

## On a quiet machine

1,000 MB to five nodes, alternating with one MySQL and with the `baseline` commit:

| | Transload, MB/s | One MySQL, MB/s |
|---|---|---|
| `baseline` | 630, 541, 616 | 153, 111, 170 |
| With inline chunks and smaller sort buffers | 659, 565, 578 | 114, 160, 157 |
| Commit 12523e6, later, on a disturbed host | 342, 658, 493 | 148, 160, 171 |

Neither change affects large rows, and the rate is at the disk's limit of about 570 MB/s for five copies.

## At the disk's limit

629 MB of freight to five nodes, at a load average of 40 to 90. Each node writes 364 MB, and nothing is compacted. Five `dd` processes that wrote and synced the same bytes took 2.39 and 1.81 s, with a load of 1.98 s between them.

| Change | Wall, s | Leader CPU, s | Written by a node, MB |
|---|---|---|---|
| Before | 2.92, 3.02 | 6.5, 6.4 | 364 |
| A 256 KB write buffer in place of Pebble's 4 KB, and no sync before the transfer (kept) | 2.28, 2.09, 2.57 | 5.5, 5.3, 5.2 | 364 |
| Later, as the reference for the rest: pieces of 10 MB | 2.04, 2.03, 1.84 | 4.7, 4.6, 4.1 | 364 |
| Pieces of 20 MB | 2.05, 2.26 | 4.6, 4.8 | 364 |
| Pieces of 32 MB | 2.24, 1.89 | 4.6, 4.5 | 363 |
| 32 pieces in flight, with half the size | 2.64, 3.03 | 5.9, 6.2 | 370 |
| Snappy, 64 KB blocks | 1.74 | 4.6 | 353 |
| MinLZ level 1 | 2.08 | 4.3 | 356 |
| MinLZ level 2 | 1.80 | 5.6 | 349 |
| MinLZ level 2, 64 KB blocks | 1.93 | 5.7 | 336 |
| zstd level 1 | 2.10 | 9.2 | 209 |

A wrong guess again: the applier was inside an ingestion 70% of the time, which suggested merging ingestions. A third as many gained nothing, so it only waits for the saturated disk. No variant without entropy coding saves more than 8% of the bytes, and zstd tripled the CPU of a later full read. Value separation was not tried: it saves rewrites in compactions, and this load has none.

## Other shapes

One run each, on five nodes. The peer is one MySQL, loaded with `LOAD DATA` on 16 connections with its indexes in place, at a load average of up to 99. Creating the indexes afterward would be faster, so its times are only a rough guide.

| Shape | One MySQL, s | Before, s | After, s | Change |
|---|---|---|---|---|
| 2 million rows of 200 bytes, three random indexes | 37.8 | 4.4 | 3.9 | Each index sorts alone and never spills; peak memory fell from 943 to 624 MB |
| 1 million rows, random 36-character key | 13.1 | 2.6 | | |
| 1 million rows, key of a string and an integer | 18.3 | 2.0 | | |
| 1 million rows without a key | 23.6 | 5.6 | 3.0 | The one reader no longer waits for each chunk's commit |
| 2,000 tables of 50 rows | 26.9 | 7.6 | 2.8 | Definitions are read on several connections, and each read is confirmed on its own connection |
| 150 incompressible values of 2 MB | 2.6 | 2.6 | | None: five full copies go to one disk |

Planning 2,000 tables copied the catalog for each, which is quadratic. Fixing that changed nothing measurable at this size; the serial round trips did.

## A takeover under traffic

Five nodes, the leader killed halfway through the load, 6,000 tx/s offered, at a load average of about 80. The source never reached that rate.

| Traffic | Reached by the source, tx/s | Data | Until the lag is under 1 s |
|---|---|---|---|
| Freight, 64 clients | 250, 622, 737 | 600 MB | 8.4, 3.8, 4.7 s |
| Single-row updates, 256 clients | 3,200 to 5,300 | 670 MB | 4.6, 4.9, 4.5 s |

With the updates, catching up after the tables were published took under 0.3 s, and a verification under the same traffic found no difference.

## A fair peer

The benchmark first wrote its backlog with `sync_binlog=0` to save time. For tables with foreign keys a MySQL replica is parallel only within a commit group, so that could slow the peer; the backlog is now written durably. For the same reason Group Replication followed only about 370 tx/s of paced freight traffic on a loaded machine, against 1,143 tx/s of a backlog from 64 unpaced clients. A takeover at 500 tx/s never ended, and the default is 250.
