# The stall at 678 GB

## Problem

A load of 1.5 TB with two random indexes stopped at 678 GB. That is where level 0 reaches 4 GiB and the deferred compactions begin. Three things then added sorted runs faster than compaction removed them,
and the load waits at 150 runs. A waiting load holds the stream back, and a waiting stream the comparison.

| Cause | Runs that it added | Change |
|---|---|---|
| Each stream batch of 4 MiB became one file across all indexes | About one a second | Batches travel in the log during the first load and above 32 runs, so that they share a memtable's run |
| A file across several indexes joins their compactions | None, but all of level 0 became one job on one core: 17 MB/s, or 250 s for 4 GiB | Flushes and compactions end their files at the boundaries of large indexes |
| A follower flushes when a bulk file arrives and 8 MiB of log are unflushed | 15 to 30 in each round of 20 s, against the leader's 2 to 4 | No such flush during the first load or above 32 runs |

The first change caused the third: batches in the log are unflushed log. A study on one node could not show it. In the first run with three nodes, the followers had 154 runs when the leader had 44.
They compacted for minutes beside it, and once the leader was killed at 51%, its successor's load stood still until the run was ended 100 s later.

## Which indexes get files of their own

Ending a file at every index would make a flush of 20,000 tables write 60,000 files, and Pebble starts a compaction at 100 files in level 0. So only the 32 largest indexes count.

- Outside a bulk load, an index needs 128 MiB in level 0. Ordinary traffic seldom leaves that much, so its flushes are as before.
- During a bulk load, any file of its own at any level suffices. The first run of an index goes to the last level, and one early file that spans several indexes would widen the first compaction to all of them.

## Measurements

The study used one node, and a model in which 94 GB stand for 1.5 TB. Single runs:

| | Slowest tenth of the load, MB/s | Most runs | Seconds over 150 runs | Bytes compacted for each ingested one |
|---|---|---|---|---|
| Before | 661 | 164 | 14 of 90 | 0.19 |
| Batches in the log, and files that end at every index | 1,121 | 58 | 0 of 69 | 0.07 |

Catch-up is 21% slower while batches travel in the log: 27,700 instead of 35,200 tx/s. [full-size.md](full-size.md) has the runs with followers.

## What failed

- **Splitting the stream's files by index.** It helped the model, but at full size the load stalled for 190 s. Such files form chains: one run had 206 sorted runs while at most 11 files overlapped.
- **A base level of 4 GiB with earlier compactions** compacted 2.2 times as much.
- **Batches in the log only during the load.** The deferred compactions then filled all slots, the stream passed 200 runs, and the comparison stopped at 9%.

## What remained

The load still waited at 150 runs if its own index files arrived faster than the node could compact them. [The single merge](single-index-merge.md) has removed that for most indexes, and the deferral with it.
