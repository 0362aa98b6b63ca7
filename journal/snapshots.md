# Snapshots and bulk files

## Who drives a snapshot

In etcd's model the leader pushes a snapshot and Raft restores it inside a message. At 1.5 TB that ties hours of transfer to one leader and one message. Here the leader only sends an empty append at its compaction point. A follower whose log does not match there pulls a checkpoint from any peer, installs it with Raft stopped, and restarts Raft from disk. An interrupted install and an ordinary restart then share one recovery path, and a leader change costs nothing.

One trap: a checkpoint from a follower may hold entries that a stale leader lacks. The receiver first raises its term to the sender's.

## Sending less than everything

A follower that lacks 5% of the data should not receive all of it. It also may not have room for a second copy.

| Option | Outcome |
|---|---|
| Reuse equal files | Not built. Each node compacts by itself, so no files are equal. |
| Send spans whose sstables are newer than the follower's index | Not built. Flushed files span all keys, compaction erases sequence numbers and tombstones, and uniform updates touch every span. |
| Hash blocks of rows, as rsync does | Not built. With 5% of rows changed at random, 64% of 20-row blocks differ. |
| Hash each key-value pair | Built. It needs no history and costs 8 bytes a key. |

1.5 GB of rows, 3x compressible, 5% updated or deleted at random; alternated three times on a loaded machine:

| Rows | Limit | Files | Delta |
|---|---|---|---|
| 3,750 B | 400 MiB/s | 597 MB in 2.7, 2.5, 2.6 s | 27 MB in 2.2, 2.3, 2.7 s |
| 3,750 B | 110 MiB/s | 5.9, 5.6, 5.7 s | 2.4, 2.5, 2.3 s |
| 200 B | 400 MiB/s | 641 MB in 2.8, 3.1, 3.6 s | 91 MB in 2.7, 3.4, 2.9 s |
| 200 B | 110 MiB/s | 5.9, 5.9, 6.0 s | 2.6, 2.8, 3.2 s |

The file transfer missed its own limit because the rate limiter's burst was one chunk, so time spent in a sync was lost. With a burst of 100 ms the first row became 2.2, 3.5, 2.2 s against 2.9, 2.8, 2.4 s.

So the delta is no faster on a fast link: it spends about 1.3 CPU-seconds per GB on each side. It wins on traffic (7 to 22 times), on slow links, and on disk space. Neither is better everywhere, and an empty node needs the files anyway, so both stay. The receiver samples 16 random ranges and switches to the files if the delta saves less than half.

On real processes under 7,000 write transactions/s, a follower that had missed 150,000 sysbench transactions on 1.6 million rows moved 108 MB for a 355 MB snapshot, without an election.

The hash is GMAC under a random key. xxHash would be faster, but clients choose the rows, and it has collisions that hold for every seed. Patches are sstables that are ingested at the end. Writing into an open database would start compactions while the old state still holds its files, and use the space that the method is meant to save.

## Relay of bulk files

Without a relay the leader sends each file four times. With every node's sending capped at 50 MiB/s, 128 MiB of files reached all five nodes at 12.3, 12.4, 12.3 MiB/s without the relay and 46.6, 46.7, 46.7 MiB/s with it.

One follower, which rotates, gets the file and forwards each chunk as it arrives. A chain would balance the load within one file, but any slow node would stall all nodes after it. With several files in flight, rotation balances as well. If the relay is silent for 3 s, the others fetch from the leader.
