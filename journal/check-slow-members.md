# Independent check of the changes for slow members

This checks [slow links](slow-links.md) and the [handover from a slow disk](slow-leader-disk.md) on real processes, all on one machine. It found no loss and no wrong answer. It found one regression, now fixed, and one cause of a stalled load, which remains.

## Transactions above 4 MiB

`file_commits_combine_with_features.py` runs 15 such transactions through three nodes, six of them at once. They cover tables without a key, latin1, cascades, unique indexes, partitions, a virtual index, a trigger, savepoints and `PREPARE`. Every node, a MySQL replica, a replayed backup and the old source after a rollback had MySQL's rows. That also held with one member of release 637b8e9.

Four writers then rewrote 5 to 54 MB of row images in each transaction, through random nodes, while the leader was killed ten times. Each node had every acknowledged transaction once, no rejected one, and no part of one.

| Cluster | Acknowledged | Rejected | Unknown |
|---|---|---|---|
| Three new nodes | 145 | 17 | 8 |
| One node of 637b8e9 | 229 | 8 | 13 |
| Three nodes with the early flush | 130 | 17 | 13 |

## Reads on followers waited for a flush

An ingestion flushes the memtable during apply. I expected small writes to wait for that. They do not, because the leader flushes before it proposes. The followers did not, so their linearizable reads waited.

The workload was sysbench `oltp_insert` with 32 threads for 20 s, on three nodes with 8 GiB each that shared 16 cores. One client inserted 5 MB after each pause, and one read from a follower. Each cell is the range of three runs. The first two columns alternated, and later the last two on a busier host.

| Pause | Measure | 637b8e9 | As files | As files, again | With the early flush |
|---|---|---|---|---|---|
| 15 s | Small writes a second, thousands | 13.4 to 16.3 | 14.9 to 15.4 | 7.7 to 13.7 | 7.6 to 13.0 |
| | Their p99, ms | 3.9 to 5.2 | 4.2 to 4.3 | 6.1 to 8.7 | 6.1 to 9.1 |
| | Their maximum, ms | 78 to 423 | 50 to 62 | 45 to 64 | 38 to 56 |
| | Longest read on a follower, ms | 35 to 245 | **441 to 542** | **259 to 570** | **29 to 42** |
| | The 5 MB transaction, ms | 214 to 901 | 597 to 706 | 517 to 830 | 604 to 764 |
| 1 s | Small writes a second, thousands | 10.4 to 16.5 | 16.0 to 16.5 | 7.3 to 14.8 | 7.4 to 13.5 |
| | Their p99, ms | 3.8 to 7.0 | 4.0 to 4.3 | 6.2 to 9.9 | 6.8 to 9.6 |
| | Their maximum, ms | 89 to 392 | 30 to 37 | 42 to 90 | 49 to 56 |
| | Longest read on a follower, ms | 72 to 348 | 64 | 66 to 127 | 58 to 105 |
| | Median 5 MB transaction, ms | 135 to 289 | 210 to 248 | 239 to 363 | 227 to 306 |

All the worst figures of 637b8e9 are from its first run, which followed the builds.

A follower now flushes when it is asked to store a file, if over 8 MiB of its applied log are unflushed. `TestFollowersFlushBeforeTheEntryOfAFileIsProposed` covers that.

## Elections

Each case ran for 15 s with 64 writers on three nodes. `strace` delayed the syncs.

| Delay | Elections |
|---|---|
| None: alone, and beside transactions of 3 MB or 40 MB | 0 |
| All nodes: 60, 300 or 1,200 ms; 600 ms beside 5 MB transactions | 0 |
| One follower: 1 s or 30 s, beside 5 MB transactions | 0 |
| Both followers: 300 ms. The leader and a follower: 200 ms | 0 |
| Control, the leader alone: 200 ms, without and with 5 MB transactions | 1 each |

## The fault test's deadline

Seed 4 of `TestTakeoverUnderFaults` once reached its deadline of 6 minutes on overloaded cores. Its log shows 254 s between the load's last fault and the next phase, where 10 to 25 s are usual. The time then ran out during the last scrub.

The message "got no answer in 20s" was false. The sampler has no timeout, and reported the run's deadline as one. It no longer does.

Seeds 3 and 4 together on one core reproduced the stall, and both reached the deadline. Their loads started over 9 and 18 times, with "schema: DDL ran on the source after the snapshot". The test creates or drops an index every 2 s. The load discards its snapshot if DDL changes a table before the read of its definition is confirmed, and that took 4 s or more. No handover for a slow disk occurred.

Two at a time on seven or eight cores, seeds 3 to 6 passed before the early flush and seeds 7 to 10 with it, in 43 to 115 s.

## What remains

- A load makes no progress while DDL on one table recurs faster than it can confirm that table's definition. The fault test can therefore still reach its deadline on overloaded cores.
- A transaction above 4 MiB waits for the leader's flush while it holds its locks. An occasional 5 MB transaction under heavy writes takes about 0.65 s instead of 0.22 s, and a fuller memtable takes longer.
- The effect of the early flush on a load's speed is not measured. Neither are elections on separate disks, or the replacement of a relay in a mixed cluster.
