# Admission control

## Problem

A write beside 100 scanning connections took 0.5 to 2.7 s, and 500 of them caused an election. Go's scheduler has one class of
goroutines and preempts after 10 ms, so each of the dozen wake-ups of a commit, and each heartbeat, waited for every runnable scan.
MySQL gets its isolation from the kernel, which favors threads that have slept.

## Options

The first three were compared by reasoning, not built.

| Option | Why not |
|---|---|
| A limit on running statements, taken at the start | A short statement queues behind long ones, and the holder of a row lock can queue behind its waiters. |
| Classes from the planner's estimate | The statements that hurt are the ones that it misjudges. |
| Threads with a higher nice value | A thread that the kernel has descheduled keeps its Go processor, which makes the queue longer. |
| Time slices, after an allowance (chosen) | |

A statement runs freely for 0.5 ms after its first 64 rows. Then it needs a slot for each millisecond. Details that matter:

- **The number of slots follows the other work,** at first by the run queue; see below. A fixed half of the processors would
  waste half of a node that only runs reports, and take half of one that is busy with commits.
- **One processor never has a slot.** Go polls the network only from an idle processor, or every 10 ms.
- **A slot expires after 10 ms.** Waits for locks, commits and read indexes release it at once, but a statement can also block on its
  client, its disk or `SLEEP`. Without the expiry, a few clients that do not read would stop every report.
- **The queue is ordered by arrival plus 20 ms for each slice used, up to 5 s.** Strict priority would starve reports under a stream of
  medium statements, and arrival order would give a statement of 10 ms the latency of 500 scans.

## Result

`bench --measures writes-beside-scans`, five machines of 8 cores, a table of 250,000 rows, one run of 10 s each. The round trips of an idle write take about 6 ms.

| Scans | Median write, ms: before; after; Group Replication | Scans per second: before; after; Group Replication |
|---|---|---|
| 32 | 146; 9.1; 10.4 | 14.4; 8.6; 19.7 |
| 100 | 548; 7.0; 16.5 | 12.5; 13.0; 18.9 |
| 500 | 5,979, with 3 failed statements; 8.8; 71.7 | 13.0; 14.1; 20.3 |

## Workers of a scan

A scan's read-ahead workers hold no slots, so one slot could keep four processors busy. They now get only as many batches as there are spare slots. With two reports beside 3,000 freight tx/s on a busy shared host,
their share of the leader's profile fell from 10.5; 7.9; 9.7% to 5.5; 6.0; 5.0%, and reports from 12 to 10 a second. Latencies were too noisy to compare. On an idle node a report took 36 to 38 ms with either build.

## The run queue was the wrong signal

Beside 6,000 tx/s on 8 cores, the digests of a comparison got one slot, or 300 MB/s, while about 1.6 cores idled. Each group commit wakes dozens of goroutines, so more than a fifth of the samples
saw a queue, and the limit fell four times as fast as it rose.

The built-in upstream and its clients shared one virtual machine of 8 cores. The traffic alone took 4.0 to 4.8 cores and its clients 1.2, at a median of 1 to 3 ms. 16 connections then asked for digests of 15 MB for 6 s.
Each row has two to six runs on different machines, without those that lost cores to other tenants. The rows marked * had a client that took 1.6 cores.

| Rule for the number of slots | Digests, MB/s | tx/s | Median; p99, ms |
|---|---|---|---|
| Fall while more than one goroutine is runnable (before) | 250 to 340 | 6,000 | 2 to 7; 23 to 135 |
| No admission control * | 1,440 to 1,640 | **2,300 to 2,450** | Over 1,000 |
| Fall while runnable and running goroutines exceed the processors * | 270 to 310 | 6,000 | 3 to 9; 51 to 165 |
| The same, rising as fast as falling | 340 to 450 | 6,000 | 2 to 8; 20 to 195 |
| Rise while any processor is idle * | 1,170 to 1,370 | **3,400 to 3,700** | About 1,000 |
| Fall if `runtime.Gosched` takes over 50 µs | 1,100 to 1,440 | **5,600 to 5,800** | 110 to 180; 250 to 430 |
| Fixed at three | 720 to 830 | 5,800 to 6,000 | 9 to 145; 72 to 260 |
| All processors but one, less the mean number that other work occupies | 1,080 to 1,240 | 6,000 | 8 to 10; 67 to 80 |
| ... less 1.25 times that number (one run) | 1,100 | 6,000 | 1.5; 18 |
| ... less 1.5 times that number | 350 to 460 | 6,000 | 1.2 to 1.8; 11 to 20 |

The factor is now 1.125. The table below and [full-size.md](full-size.md) have it. The limit counts running goroutines, not runnable ones, so a burst weighs only as much as the time for which it occupies processors.

That rule failed for queries that send rows. Their slots' holders are in `write` for half of the time, and Go does not count them as running then, so subtracting them hid as much other work.
Goroutines in system calls now count as holders first. 16 connections read rows beside the same traffic, with their client on the same 8 cores, alternated:

| | Rows, MB/s | tx/s | Median, ms |
|---|---|---|---|
| Every holder subtracted | 2,714; 2,943; 2,912 | **3,021; 3,098; 2,883** | Over 1,000 |
| Holders in system calls not subtracted (kept) | 1,235; 1,301; 1,448 | 5,105; 5,990; 5,992 | 124; 109; 43 |

The limit sees only its own process. Clients on the same machine, and cores that a hypervisor takes, still slow the short statements.

Wrong guesses: that turning admission control off was harmless for a source, and that the delay of `Gosched` measures the run queue. It misses every connection that no idle processor has polled yet.

## A slot that was not used

On separate machines, the upstream beside 6,000 tx/s always had the minimum of one slot, because threads that wait for a core count as running. Its reads then got 0.57 of a core while 1.1 to 1.6 idled.

- A holder whose write waited for the link kept the slot for its 10 ms. It now releases it when the socket's buffer is full.
- The next holder waits in the run queue before it runs. The minimum is now 3/16 of the processors, so that about an eighth is used. On 8 cores that is two slots.

Neither was timed alone. [The runs](full-size.md) have their sum. Short statements beside reports on a saturated node were not measured again.

## Not covered

Parsing, planning and index builds do not yield. Short statements are not limited, so their queue is bounded only by the number of
connections. At saturation with 800 writers, a trace showed each of the leader's links waiting for a processor 30% of the time. That adds to
commit latency, but is far from an election timeout.

## Compaction debt of followers

Only the leader checked its sorted runs before it accepted a file. Waiting for the slowest follower would let one bad disk stop
loads and large transactions. Instead a follower above the limit delays its own apply, and the leader waits only while no quorum is below it.
This has a test but was not measured on a slow disk.

## Planned leader changes

A transfer rolled back every open transaction. Moving locks and write sets to the successor would save long transactions too, but
needs a second format for all of a transaction's state. Draining needs none: new transactions wait, and get "not executed" when the term ends,
which the routing already retries. The wait is bounded by each transaction's age, not by a fixed time, so a transaction that has been idle for minutes delays nothing.
