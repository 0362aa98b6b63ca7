# Runs at scale

## Problem

The target is 1.5 TB for hours. The largest run had 24 GB, and no available disk holds more than about 80 GB.

## A source of 1.5 TB

| Option | Outcome |
|---|---|
| Insert compressible rows into the upstream | Not built. Inserts run at 50 to 100 MB/s, so 1.5 TB takes hours before each run |
| A virtual generated column | Not built. The load would not transfer it |
| A server in the benchmark that imitates MySQL | Not built. It needs a second implementation of snapshots, digests and the binlog |
| **Computed keys below the upstream's stored ones** | Kept: `statemachine/synthetic`. SQL, locks, snapshots and the binlog are the ordinary ones |

An indexed column is the id times a prime, modulo the row count. That permutation has an inverse, so the entries of a random index can also be computed in order. A seek is a binary search over ranks.
A computed key cannot be deleted, since storage drops tombstones. The workload therefore deletes only rows that it has inserted.

Snappy compresses at most about 21 times, so a node still stores 7.2% of the source: 110 GB for 1.5 TB.

## What the first runs found

docs/reference/performance-scale.md has the figures.

- **A rebuild read from the leader** in one of the first two rebuilds that were inspected. The leader's first append arrived before any follower's report, and a transfer stays with its source. The receiver now waits up to one report timeout for a follower. Test: `TestSnapshotAwaitsTheFollowersReportsBeforeUsingTheLeader`.
- **A short retention loses the check of the load.** The saved set of that check trails the stream by two to three rounds, because a hot row stays pending for a round and the checks are queued. At 6,000 tx/s and 2 GB/s, rounds took up to 37 s. With a retention of 90 s, the new leader could not read those transactions again, and compared all 300 GB. That is safe, and cannot happen with a retention of hours. The default of the run is now 5 minutes.
- **The scrub was quadratic in the files.** For each file that a compaction had replaced since the start of the pass, it listed all live files. In the scale model that took 13% and 25% of two nodes' CPU. One listing now removes all replaced files from the pass, which leaves 1 to 2%. The takeover took 237 s before and 223 s after, in one run each, with other changes between them. Test: `TestScrubSkipsAllObsoleteTablesAfterOneListing`.
- On four cores the load's rate fell to a third once the indexes' compactions began. On 32 cores it did not fall within 300 GB. Whether it falls within 1.5 TB is open.
- With a hard limit of 20,000 open files, the file cache of 5,000 was full from 160 GB on. The rate did not change there.
- During a rebuild at 6,000 tx/s, the application slowed to a third after 10 s, and had not recovered 3 s after the transfer. All nodes shared one disk, and a compaction was about due. The cause is unproven; the time series now has the log's sync times and the running compactions. A transfer has only a fixed rate limit, and does not yield to the log.

## Parallel streams

A transfer of files waited in turn for the sender's disk, the network, a sync and a validation. The protocol already let a receiver resume a checkpoint and name the files that it wants, so four streams need no change of the sender.
Streams to several followers are impossible, since each node has its own files at its own index.

1.4 GB in 50 uncached files, on loopback without a rate limit, on four cores of a busy host, alternated:

| Streams | MB/s | CPU-seconds for each GB, both sides |
|---|---|---|
| 1 | 522; 581; 565 | 2.7; 2.3; 2.4 |
| 4 | 971; 509; 1,070 | 2.5; 2.9; 2.5 |

Wrong guess: that one stream was what limited a rebuild on this machine. It already reaches the default limit of 400 MiB/s here, so a whole rebuild of 1.5 GB did not gain: 345 MB/s with one stream and 304 with four, in one run each.
The streams are for slower syncs, TLS and long round trips, none of which was measured.
Each stream gets at least 32 MiB of the files and of the rate limit, so a small or throttled transfer still has one.

A sender that has lost the checkpoint answers each request with a new one. The streams therefore open one after another, and the first other ID ends the attempt. `streams_test.go` covers that, a power loss at every write, and a corrupt file.

## The install

The install linked and synced each file in turn, with Raft stopped. The same system calls for 4,000 files on ext4, twice:

| Order | Seconds |
|---|---|
| Sync after each link | 13.5; 17.7 |
| Link all, then sync each | 6.8; 3.1 |
| **Link all, then 16 syncs at once (kept)** | 0.9; 1.1 |

For 30,000 files that extrapolates to 8 s instead of two minutes.

## Limits that remain

From reading the constants and the snapshot, retention, scrub and index check code:

- A scrub pass of 850 GB takes 7 hours, and a requested pass waits for the running one.
- One corrupt file on the sender, or its absence for 10 minutes, restarts a transfer from its first byte.
- The check of one table's indexes holds one view of a follower, and starts over if that follower fails.
- On a nearly full disk, `ReclaimSpace` read the properties of every file again before each of its compactions. It now does so once for each level; the gain was not measured.
