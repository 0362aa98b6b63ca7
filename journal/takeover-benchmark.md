# A takeover benchmark that tells the truth

## Problem

The README claimed a load of 750 MB/s and a takeover in 2.4 s. Those runs had one schema, a nearly idle source with 32 cores, and data in its buffer pool. On a busy source the rate was a tenth of that.

## Design

The source gets 4 cores, a small buffer pool, skewed traffic at 60% of its measured capacity and a report. MySQL generates the rows of the new schemas from a hash of the id, which fills 3 GB in 90 s.
The size, and the roofline of the source's CPU, both come from one plain `SELECT *`. docs/reference/performance-takeover.md has the results.

## What went wrong

- d233862 copies nothing beside a long statement, so there was no ratio to measure. The report's statements last 1 s when it takes part, at the same CPU load.
- With automatic tuning, the peer's first clone took 84 and 136 s. With eight threads, and tables filled in contiguous ranges, it took 34 to 45 s. The two changes were not timed apart.
- On separate machines the source is not reset between runs. `json` grew from 1.5 to 3.8 GB in four runs, so seconds mislead, and the ratios use MB/s. Its third round, and that of `large`, ended before d233862's turn.
  In that round `json` took 267 s at 19 MB/s, and its application fell to 847 of 1,422 tx/s, but the fault suite had by then been started on the same machines.
- Nine comparisons ran at once, on machines that share hosts. One raw TCP stream then carried as little as 32 MB/s, so the absolute rates are pessimistic. Test binaries were also copied to these machines four times during the runs.
- The throttle changed twice during the measurements. Takeover times in seconds with the middle version, 2fd63c5:

| Schema | 2fd63c5 | d233862 |
|---|---|---|
| `mixed` | 77; 44; 66 | 90; 96; 120 |
| `mixed`, throttle off | 59; 93; 125 | 103; 112; 156 |
| `narrow` | 49; 60; 29 | 37; 39; 42 |
| `freight` | 56; 172; 137 | 62; 66 |
| `freight`, throttle off | 39; 53; 73 | 50; 69; 75 |
| `large` | 75; 92; 53 | 92; 82; 74 |

  The last version stopped counting reads that only wait. It removed the collapse on `freight`, but the application's p99 on `mixed` is further from its target, and `large` got slower for a reason that was not found.

## 400 million rows

A machine has 24 GB of disk. The table took 15 GB on the source, and its two indexes would have added 11. A relay replaced the database name in `SHOW CREATE TABLE` with that of an empty twin that has them.

| Run | Takeover | Verify |
|---|---|---|
| 9a2b8e9 with later tests, idle source, leader killed | 291 s | 134 s, equal. The leader's disk was found full afterward |
| 60e179d, 3,700 tx/s, leader killed | 340 s | Four of five disks filled within 140 s |

The likely cause is that the verification's view keeps the sstables that the compaction of the index runs replaces. That is not confirmed, and it cannot explain the three followers, on which no verification runs. They probably filled with the output of that compaction.

A Pebble snapshot keeps only overwritten rows; it is an iterator that keeps files. Long scans reopen theirs since d00f8c3, which is later than this run. Verification now also closes its iterator before it waits for a digest,
and replaces its snapshot when the leader's free space has fallen by a quarter. Replacing it by age was refused, because each new view sums the index entries of the compared ranges again, which is quadratic.

## A timeline on separate machines

One run of `freight`, 3 GB at 1,000 tx/s, shortly after 240f4a0, with five nodes and the source on six virtual machines. It took 52.9 s, or 56 MB/s, and the application's p99 rose from 61 to 339 ms. The run of d233862 was cut off.

| Step | s | MB/s |
|---|---|---|
| Preflight, link probe, snapshot, first reads | 4 | 30 |
| Copy | 17 | 80 |
| Election and a new snapshot; 66 MB were lost | 0.5 | |
| Copy, while the stream caught up | 8 | 15 |
| Copy | 21 | 80 |
| Catch-up | 2 | |

| Resource | Use | Roofline |
|---|---|---|
| The source's cores | 3.05 of 4, from 2.0, with 8 to 20% of the machine's time stolen by its host | A plain `SELECT` from disk cost 10 s/GB there, against 1 in the buffer pool: 100 MB/s for each spare core |
| The leader's link | Up to 140 MB/s | 200 to 260 MB/s earlier; not measured in this run |
| The leader's cores | 2 of 8 | |

So the source limits wide rows too. The slow 8 s are not explained. The new leader's throttle, which starts at three reads, is the suspect.

The source is now copied for every run, so runs on separate machines start from the same data.
