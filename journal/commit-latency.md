# Where a commit waits

## Problem

With 64 clients an insert took 3.8 ms, a bare log commit 0.65 ms and the five syncs 0.4 ms. The clients wait for each
commit, so their rate is 64 divided by that latency, and the CPU profile did not show the waits. Temporary probes and Go's
block profile did. Medians in µs, on a busy machine where one sync took 610 µs before and 700 µs after:

| Stage | Before | After the first two changes |
|---|---|---|
| Ordered, until proposed | 1,208 | 642 |
| Proposed, until committed | 1,980 | 1,900 |
| Apply, and the wait for it | 630 | not waited for |
| Waking the clients | 420 | 250 |
| From submission to the answer | 4,790, or 7.8 syncs | 3,210, or 4.6 syncs |

## Changes

**Groups follow the leader's sync.** Before, at most four entries were undecided. Clients that one commit released filled the four
with one transaction each, and the rest waited a whole round. Limits of one and two were no faster (7,939 and 7,898 against
8,017 tx/s), and would cost a round trip between machines. Now the next entry is proposed when the leader has synced the last one.
No earlier entry could have started its sync sooner, and a long round trip holds any number of entries.

**The answer does not wait for the apply.** A committed entry is durable, and every linearizable read waits for the commit
index. A session with local reads still waits for the apply, and so does a transaction in files. Clients that never wait for the
apply could run 64 MiB ahead of it and delay every read by a second, so answers stay within a few entries of it.

**The lock table has its own latch.** In the block profile, its `sync.Mutex` took 19% of the clients' time in `oltp_insert` and 46%
in `oltp_write_only`, with critical sections of about a microsecond. A group's clients arrive together, and a parked waiter needs
about 100 µs to run. Once one has waited a millisecond, Go hands the mutex from waiter to waiter, at one wake-up each. The latch spins
for about one wake-up and never hands over. It still took 16% in `oltp_write_only` on a saturated machine, where holders are preempted.
Busy machine, alternated, tx/s of `oltp_write_only`; inserts were within the noise:

| Build | Run 1 | Run 2 |
|---|---|---|
| With the first two changes | 7,329 | 9,130 |
| And the global lock passed without the mutex | 8,445 | 10,251 |
| And the latch | 9,117 | 11,026 |

**Scans seek past old versions.** `oltp_read_write` with Pareto keys cost the leader 5.7 ms of CPU for each transaction, against
3 ms with uniform keys, and more the longer it ran. A memtable keeps every version of a hot row, and Pebble's `Next` steps through them.
`NextPrefix` seeks. `BenchmarkScanOfHotRows`, 100 rows, µs:

| Updates of ten rows | `Next` | `NextPrefix` |
|---|---|---|
| 0 | 11.5, 11.3, 12.1 | 13.4, 11.9, 12.5 |
| 5,000 | 369, 243, 217 | 14.7, 19.0, 18.0 |

Reverse scans, and keys whose newest version is a delete, still step.

**Log writes end on a page boundary.** A write that ends inside an uncached page reads it first, and a recycled segment is uncached
when memory is short. One write of 6.5 KiB and its sync, on such a file, in µs: 344, 219, 328 before and 130, 199, 225 after.

## Result

Five nodes and sysbench on a quiet 32-core machine, 4 tables of 50,000 rows, 4 s each, alternated. This is without `NextPrefix`.
The host took processor time from the first pair.

| tx/s | Before | After |
|---|---|---|
| `oltp_insert` | 14,050; 19,375; 20,397 | 24,942; 29,867; 30,549 |
| Its p99, ms | 8.1; 5.4; 5.2 | 5.0; 4.1; 4.0 |
| `oltp_write_only`, pareto | 4,171; 5,450; 5,604 | 5,316; 6,197; 6,275 |
| `oltp_read_write`, pareto | 1,792; 3,253; 3,542 | 2,765; 3,476; 3,438 |

`NextPrefix` alone, on a later commit with faster reads, 3 s each. The host again took processor time from the first pair.

| tx/s | `Next` | `NextPrefix` |
|---|---|---|
| `oltp_read_write`, pareto | 1,999; 4,081; 4,246 | 2,663; 4,442; 4,641 |
| Its CPU on the leader, µs | 6,794; 4,649; 4,576 | 4,529; 3,594; 3,528 |
| `oltp_read_write`, uniform | 3,244; 5,748; 5,862 | 3,938; 5,630; 5,967 |
| `oltp_write_only`, pareto | 4,747; 6,142; 6,170 | 5,155; 6,375; 5,857 |
| `oltp_insert`, pareto | 18,786; 32,128; 32,245 | 26,908; 32,430; 31,593 |

With Pareto keys both write workloads keep a p99 of about 40 ms. The likely limit is the hottest row, which is locked for
several round trips of its client; that was not measured.

One run of `oltp_write_only` with uniform keys and `--memory 1GiB` lasted 72 s, a million transactions. Each 4 s had 13,091 to
14,602 tx/s and a p99 of 10.8 to 15.6 ms. The slowest transaction took 159 ms, and the leader's resident memory peaked at 919 MiB.
The data was 40 MB, so that shows flushes and shallow compactions, not a deep tree. Single-row updates offered at 6,000/s on 200
connections for 8 s, without readers, had a p99 of 2.6 ms.

## Not kept

| Option | Result |
|---|---|
| A profile-guided build, from four sysbench workloads | Inserts 27,480; 30,717; 30,453, against the "after" column: within the noise. Its first build took 7 CPU-minutes, and tests could not share its packages |
| `GOMAXPROCS=14` for five local nodes | Inserts 33,749; 34,638; 35,331, at 208 µs of the leader's CPU instead of 275: fewer idle threads spin and steal. But `oltp_read_write` then uses all 14, and loads would be capped too. The variable works for whoever needs it |
| `O_DIRECT`, with or without `O_DSYNC` | Within the noise with one, three and five writers. The virtual disk has one queue, and a sync's time grows with the number of writers |
| Sending entries to two followers first | Not built. It would save syncs only where nodes share a disk, and elsewhere delay follower reads and expose a slow follower |

## Reads that miss the block cache

A cache of a ninth of the data, files in memory, rows of 190 B. CPU µs and file reads for each operation, one run on a busy machine:

| Blocks | Lookup | Range of 100 rows | Size |
|---|---|---|---|
| 16 KB, Snappy (kept) | 36 µs, 0.9 reads | 87 µs, 2.0 reads | 118 MB |
| 8 KB | 29 µs, 0.9 reads | 84 µs, 3.1 reads | 124 MB |
| 4 KB | 14 µs, 0.9 reads | 89 µs, 5.4 reads | 135 MB |
| 16 KB, MinLZ | 26 µs, 0.9 reads | 74 µs, 2.0 reads | 119 MB |

That is under 1 ms for an `oltp_read_write` transaction that misses every time, with about 20 reads. Where the data exceeds the page
cache, those reads should be the limit, and smaller blocks need more of them. With `--memory 256MiB` the collector, not the
misses, took most of the extra time: a third of the leader's CPU, against 3% for reading blocks.
