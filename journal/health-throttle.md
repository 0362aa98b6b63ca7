# Throttling by the source's health

## Problem

Sixteen connections at full speed raised the application's p99 by 10 to 20 times, and the operator had to guess `--max-rate`. The target was at most 2 times, together with a takeover three times as fast.

## The two targets conflict

All runs here have a source on four cores with a 1 GB buffer pool, and the cluster on other machines. `mixed` is 2 GB at 740 to 800 tx/s, loaded into one node.
The application and its report use 2.2 cores, and a plain SELECT costs 22 to 26 CPU-seconds. At 1.4 times that, all spare cores need 18 s for the load. d233862 takes 49 s, so the roofline is 2.7x, with the source saturated.

| Reads of `mixed` | Takeover, s | Verify, s | p99 before, ms | p99 in the takeover | p99 in verify |
|---|---|---|---|---|---|
| d233862 | 49; 48 | 57 | 33; 17 | 349; 288 | 692 |
| No throttle | 25; 40 | 29; 39 | 17; 39 | 183; 104 | 138; 188 |
| Fixed at 4 | 33 | 21 | 6 | 16 | 24 |
| Fixed at 2 | 37 | 31 | 13 | 37 | 23 |
| Fixed at 1 | 59 | 43 | 40 | 27 | 26 |
| Adaptive, by the mean | 49 | 42 | 22 | 48 | 65 |
| By the trimmed mean | 59 | 32 | 117 | 58 | 61 |
| And a minimum of 1 read, not 0.5 | 42 | 35 | 198 | 54 | 74 |
| And lowered only after two slow intervals; four runs | 30 to 40 | 20 to 38 | 18 to 27 | 52 to 79 | 50 to 87 |
| The same, just after the source was populated | 29; 51 | 27; 41 | 220; 434 | 90; 98 | 142; 61 |

The rows come from different machines and were not alternated, and the p99 without any read varies more than the effect that was to be bounded. The application kept its rate in every run.
Neither target is met: the default is about 1.5 times as fast as d233862 and raises the p99 by 2 to 5 times.

## The signal

| Option | Decision |
|---|---|
| The latency of a trivial query | It measures the network, and not the disk or InnoDB's latches. Not built |
| The Performance Schema's latency histogram | The best signal, but a source need not have it. Not built |
| `Threads_running` above a fixed number | The right number is what the operator cannot guess. Not built |
| The process list, against a baseline (chosen) | By Little's law, the running statements divided by their rate are their mean latency. Our sessions and reports can be left out |

The baseline is measured with all reads suspended, so a change in the application's own traffic is not blamed on them for more than 15 s. Clients that wait for each reply keep the number of statements constant, so a
falling rate counts too. Half a running statement is tolerated as noise, which leaves a nearly idle application unprotected.

## Wrong guesses

- **That a slow interval means too many reads.** The source's disk stalls by itself, and about a third of all intervals were slow at half a read. The limit stayed near its minimum. Trimming the samples was not enough; requiring two intervals was.
- **That one read is one core.** It was 0.3 to 0.5, and less for wide rows, which wait for the link and the disk. One read took freight at 27 MB/s, hardly faster than it grew. So the minimum is two reads, and more while their estimated cost is under 0.75 cores.

## The tolerance

The table above tolerated 1.4 times the mean latency. With five separate nodes and a source whose p99 was about 90 ms by itself, that left budget unused: `mixed` took 77 s at a p99 of 105 ms, against 90 s for d233862,
and `narrow` took 49 s at 186 ms, against 37 s at 626 ms. The tolerance is now 1.6. That value is a judgment, not a measured optimum, and it moves a source with a low p99 further from the target.

## Wide rows

A slow takeover of freight could have come from the throttle or from [Huffman coding](load-network.md). These are single runs, in this order, with three separate nodes, 800 tx/s, the new minimum and a tolerance of 1.4. The source grew from 2.0 to 2.6 GB.

| | Takeover, MB/s | p99 before, ms | p99 in the takeover |
|---|---|---|---|
| Default | 133 | 62 | 107 |
| No throttle | 81 | 57 | 93 |
| No throttle, no Huffman coding | 88 | 34 | 101 |
| d233862 | 109 | 36 | 116 |

These runs show no loss from the throttle, and neither a loss nor a gain from the coding. Why the unthrottled runs were slower is not known; the machines' network varied several times over that day.

## What raises the p99

A test client ran plain range queries of `narrow` and `json` beside 800 tx/s and the report. The source had four reserved cores of a shared host, and its files in memory. Each setting ran five times for 1.2 s, in turn. There was no snapshot and no lock.

| Reads at once | Queries/s | Busy cores | p50, ms | p99, ms |
|---|---|---|---|---|
| 0 | | 2.64 | 4.3 | 15 |
| 1 | 35 | 3.23 | 5.1 | 30 |
| 2 | 58 | 3.56 | 6.6 | 30 |
| 3 | 78 | 3.73 | 7.6 | 36 |
| 4 | 84 | 3.78 | 8.9 | 47 |
| 8 | 103 | 3.87 | 14.8 | 67 |
| 4, with `SLEEP(0.00001)` about every 1 ms | 74 | 3.78 | 8.1 | 38 |
| The same, every 0.25 ms | 58 | 3.71 | 7.1 | 31 |
| 4, with their threads at nice 4; another run, whose p99 without reads was 13 | 72 | 3.80 | 3.3 | 23 |

The wait for a core alone gives the 3 to 4 times that a load shows on that host. Doubling the p99 allows two reads, which get 56% of what eight get, so the targets still conflict.
The snapshot's lock delays writers for 25 to 30 ms in each round at a round trip of 2 ms, which is under 1% of them. Eviction and purge lag were not isolated. On the host's shared disk, the application fell seconds behind without any read, so I/O was not measured.

- **Wrong guess:** that reads which sleep briefly would let the application's threads run sooner. They do, but no more than fewer reads with the same throughput.
- **A lower priority helps.** It needs a resource group, which changes the source, and `CAP_SYS_NICE` for `mysqld`. Not built.

| Change | Gain alone |
|---|---|
| Rows are received up to 8 MB ahead of their processing, and the permit ends with the last one. Before, it was also held while the source was idle | Not measured alone. With the next two, single runs of `mixed` took 10.9 s instead of 12.2, and verification 6.9 s instead of 8.9 |
| The baseline is measured while the snapshot opens | No suspension of 0.6 to 0.9 s after each start |
| The snapshot's other sessions connect concurrently | It opened in 0.46 s; another run before the change took 0.62 s |
| Narrow, wide and JSON tables are read at once | None at first, because the wide table's first queries counted only once they had ended, and it ran ahead. Then 8.9 s instead of 10.9 in one run, which later runs did not confirm |
| No more compression while the application is slow; first queries of 4 MB; faster growth of the limit while latency is unaffected, and none while no read waits for it | Not measured. They answer a run on separate machines, in which half of the reads were compressed although the source's CPU was the limit |

These runs loaded 1.5 GB into one node at 700 tx/s. Later, on a busier host, all changes together took 10.8 and 12.0 s against 11.9 and 12.1 s, and verification 9.5 and 8.6 s against 8.4 and 9.3 s.
Both versions kept the source at 3.4 to 3.7 cores, so little is left to gain there.

The allowance of half a running statement adds to the tolerated ratio, so a baseline of 1.4 statements may double. Allowing only the larger of the two gave 13.1 and 11.7 s at a p99 of 65 and 44 ms, against 69 and 96 ms. It met neither target and was dropped.

With five nodes and the leader killed, the changes gain nothing that exceeds the noise. These runs alternated on one otherwise idle host with one disk, with 1 GB of `mixed` at 1,000 tx/s:

| | Takeover, s | Verify, s | p99 in the takeover, ms |
|---|---|---|---|
| d233862 | 31.0; 29.5; 29.2 | 30.3; 29.2; 32.7 | 1,174; 1,181; 1,173 |
| Before these changes | 21.4; 20.0; 21.5 | 11.0; 12.3; 11.8 | 94; 105; 92 |
| After them | 20.0; 20.9; 21.4 | 10.5; 9.4; 13.2 | 95; 115; 92 |

The source averaged 3.1 cores in the takeover and 3.5 in verification, which reads the same rows in half the time. So something other than the reads limits that takeover; it was not identified.
The p99 before the takeover was 200 to 390 ms, since it includes the start of the traffic, and is no baseline.

## With separate cores for the clients

The benchmark had two faults. Its clients shared the nodes' cores, and the first run's nodes could also use the source's. Besides, 500 tx/s saturate a source of `narrow` by themselves: one baseline had a p99 of 1,156 ms.

These runs have 4 cores for the source, 2 for the clients and 26 for five nodes. In one load of 2 GB of `freight` at 1,000 tx/s, the read limit cycled through fixed values, one second each. Before it, the p50 was 3.1 ms and the p99 6.3 ms.

| Read limit | The source's disk reads, MB/s | p50, ms | p90, ms | p99, ms | The same four, with reads at nice 10 |
|---|---|---|---|---|---|
| 0 | 39 | 4.0 | 7.1 | 15 | 28; 3.7; 6.1; 10 |
| 1 | 20 | 3.9 | 6.7 | 75 | 28; 3.6; 7.4; 90 |
| 2 | 42 | 3.7 | 6.3 | 12 | 36; 3.5; 5.7; 10 |
| 4 | 105 | 4.2 | 8.4 | 93 | 39; 3.6; 6.0; 56 |
| 8 | 210 | 5.9 | 47 | 103 | 175; 4.3; 10; 86 |
| 16 | 318 | 11.4 | 52 | 103 | 330; 6.9; 19; 97 |

Pauses from the fall to zero lasted into the next phases, so the disk's rate describes a row better than its limit. A byte of rows takes two of the disk.

- The stream and the lookups of changed rows alone about double the p99. No read limit that reaches a useful rate meets the target on this source, so the tolerance stays.
- Single stalls of 100 to 150 ms decide the p99, also at low rates. Their cause was not found. The one default run without such a stall had 5.7 ms before and 24 ms during the takeover. `narrow` at 250 tx/s had 21 and 60 ms.
- A `RESOURCE_GROUP` hint on throttled reads was built for the last column, and not kept. With the default throttle it took 14.1 s against 13.1, in single runs. It also resets the processor affinity of the source's threads, which may explain its lower latencies.

A snapshot opened in less time than a baseline needs, so each new leader suspended its reads for about 0.7 s. That baseline also included its own catch-up: 3.3 running statements against 1.9.
A leader's first snapshot of a busy source now takes at least 0.3 s, and measures the baseline meanwhile.

## Tail latency and a minimum rate

On separate machines, the median latency of the application rose from 2 to 86 ms during a load. At peak, 36 of 36 intervals were unhealthy, and the limit still grew to 9.6: the guarantee of 0.75 cores overrode the signal.
The minimum of two reads was itself too much for two cores, and no rule saw the highest quarter of the samples.

### The curve

A test client ran the product's range queries for 6 s at each setting, and discarded the rows. Each source had four cores and 400 MB of rows, and its application ran at 60% of its capacity.
Four sources ran at once on 32 otherwise idle cores. Single runs; cells have MB/s, then the application's p50 and p99 in ms.

| Reads at once | `narrow`, files in memory | `freight`, on disk | `json`, in memory |
|---|---|---|---|
| None | 0; 2.3; 7 to 79 | 0; 4.4; 30 to 85 | 0; 2.7; 68 to 105 |
| 0.5, of 20 ms each | 23; 2.3; 10 | 19; 4.7; 105 | 11; 2.6; 94 |
| 1, of 20 ms | 40; 3.1; 30 | 36; 5.3; 72 | 26; 2.7; 96 |
| 2, of 20 ms | 74; 3.8; 17 | 55; 8.4; 154 | 32; 5.4; 97 |
| 3, of 300 ms | 97; 22; 131 | 76; 9.8; 137 | 37; 43; 496 |
| 3, of 20 ms | 75; 6.1; 33 | 66; 11; 167 | 37; 13; 106 |
| 3, of 20 ms, with the gate | 86; 4.5; 26 | 65; 5.9; 96 | 36; 8.8; 101 |
| 6, of 300 ms | 108; 91; 425 | 127; 694; 1,234 | 58; 466; 1,181 |

With a saturated application, one read cost it 6 to 19% of its rate, two reads 18 to 32%, and four 36 to 54%. They gave 16, 29 and 56 MB/s of `narrow`.
So a takeover that is twice as fast conflicts with the application's latency on such a source. The last fifth of the speed costs a factor of 5 to 20.

| Change | Gain alone |
|---|---|
| Reads of 20 ms | At three reads, a quarter of the p99 on `narrow` and `json`, for up to 23% of the rate. 5 ms gained no more |
| The gate: no read starts while the last sample is high | Half of the p50 on disk, at the same rate |
| No guarantee and no minimum of two reads, but a rate of 4 MB/s that the operator can raise | See the result |
| No compression while the application limits the reads | Not measured, since loopback never compresses. See [source-cpu.md](source-cpu.md#beside-an-application) |

### Result

Three alternated takeovers of three schemas took 1.2 to 1.8 times as long as with 89daf07a, in the median. Their p99 fell from 95 to 53 ms on `freight` and from 23 to 16 on `narrow`. On `json` only the p50 fell, from 5.6 to 3.2 ms.
The application's latency takes precedence, so the slower throttle is the default. These runs are short: each has two leaders, which each start at two reads and pause twice for a baseline, and the comparison starts 3 s after the load.

One earlier run overloaded `json` by accident, before the mean was trimmed again. The application kept 900 of about 1,100 tx/s, against 640 to 690 with 89daf07a. That misses 90%, and was not repeated.

A source of two cores with an open loop of range queries gave no usable result, because the host was busy. In one run the p99 rose from 84 ms to 3.3 s, which led to the replacement of inflated baselines.
In the next, the two baselines differed threefold. That case, and the replacement outside a simulation, still need a quiet machine.

### What failed

- **The plain mean, and a tail compared with the baseline's median.** These sources stall for about 100 ms in up to half of all intervals, without any read. Whenever the baseline had missed the stalls, the limit sank to a tenth of a read.
  `freight` loaded in 26 to 35 s instead of 9, with a p50 only 1.1 times the baseline. The mean is trimmed again, and the tail is compared with the highest of five baselines.
- **A baseline 50 ms after the reads stop.** It measured the backlog that they had left, which looks like a saturated application. The reads then kept that backlog, at a p50 of 225 ms. A baseline of three times the last one is now repeated, and one of three times the current activity is replaced.
- **A pause of up to 2 s after a slow read.** One stall then stopped all reads for five intervals.
- **The Performance Schema's histogram** was not built. It includes the migration's own statements, which would be its tail, and MySQL 5.7 and MariaDB lack it.

## Noise lowered the limit

A trace of each interval showed why the throttle was slow. On `json` the mean number of running statements was 1.7 to 2.3 at two reads, and still 1.3 to 1.8 at 0.6, against baselines of 0.9 to 1.3.
The sampling error decided, and the limit sank until the rate had fallen from 50 to 18 MB/s. Stalls of about 100 ms, which also occur without reads, lowered it further. Baselines paused the reads for a fifth of the first six seconds.

The curve on `narrow`, from one run in which the limit changed every second: 300 MB in memory, four cores, 580 tx/s, on a busy host.

| Read limit | MB/s | p50, ms | p99 of the median quarter of a second, ms | Mean of the samples |
|---|---|---|---|---|
| 0 | | 3.1 | 9.7 | 0.9 |
| 1 | 53 | 3.6 | 14 | 0.8 |
| 1.5 | 78 | 4.1 | 19 | 0.8 |
| 2 | 91 | 5.4 | 26 | 1.5 |
| 3 | 111 | 6.7 | 29 | 2.7 |
| 2, with the gate and reads of 10 ms | 82 | 5.3 | 22 | 1.3 |
| 3, likewise | 88 | 5.5 | 26 | 1.7 |

The p99 doubles at about 1.5 reads, which is 70% of the speed of three. The gate gives no better curve than a lower limit; it stays for stalls.
The same run on `freight` and `json` is unusable, because the backlog of three reads lasted into the next phases.

| Change | Reason |
|---|---|
| A tolerance of 2 up to one read, and of 1.5 from two; it was 1.4 | One read forms no queue, so it raises the tail only as much as the mean |
| Equal steps up and down | The limit then settles at the median interval, and not at the worse 40% |
| One stall after a healthy interval changes nothing | The gate has already stopped the reads |
| The second and third baseline come after 5 s, not 2 | They pause the reads |
| A start at one read | Two reads of `freight` made its first 0.3 s slow, which is over 1% of a short takeover |
| A loss of 13% of the rate in two intervals lowers the limit fast | A saturated application waited 5 s for the small steps |

These were not measured one by one: the runs differ by more than each change.

### What stands in the way of twice the speed

[Alternated with 89daf07a](../docs/reference/performance-takeover.md#the-throttle), takeovers take 0.9 to 1.4 times as long in the median; they took 1.2 to 1.8 times. Those runs precede the start at one read.
Without the wait of 3 s, 89daf07a already uses nearly all that the source has. With the application at 1.6 to 1.8 of four cores on `json`, it kept the source at 3.4 to 3.5 cores, and this version at 3.2.
The reads are [near their floor](source-cpu.md#where-the-rest-goes). So even a takeover that used all four cores and never waited would be only about 1.3 times as fast as 89daf07a on `json`, and at most about twice on the others.

Only a lower priority of the reads would give that speed within the bound on the latency. It needs a resource group and `CAP_SYS_NICE`, and resets the affinity of the source's threads; it is still not built.
