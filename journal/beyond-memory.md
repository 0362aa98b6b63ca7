# Client traffic on data larger than memory

## Problem

With a node's memory limited, page cache included, commit `26026d2` was slower than one MySQL. On an idle machine, with 4 cores and 640 MiB, one run of 10 s each:

| Workload | Transload, tx/s | MySQL | CPU µs/tx: Transload; MySQL | KB read: Transload; MySQL |
|---|---|---|---|---|
| TPC-C, 40 warehouses | 538 | 742 | 5,378; 4,885 | 600; 319 |
| `orders`, 700,000 | 2,353 | 2,734 | 1,386; 1,268 | 32; 71 |

A profile showed five causes:

1. A cached plan measured the range of every candidate index at each execution, with up to 2,400 rows each.
2. A goroutine in `pread` keeps its Go processor, so cores were idle while the disk saw few requests.
3. From its second key on, a statement bypassed the row cache, and used an iterator that reads every sorted run.
4. A statement held its admission slot while it waited for the disk.
5. Each lookup allocated and decompressed 16 KiB.

The floor of a point read from this disk is about 30 µs: 14 for the socket, 12 for a direct read in `fio`, and the rest for the statement.

## Each change

One node with 3 cores and 512 MiB, 48 connections, three runs of 6 s after a cold start and 3 s of warm-up. The data had 1.2 to 2.4 GB on disk and began in the last level. Other variants ran on other cores of the same machine and disk.

| Variant | TPC-C, tx/s | CPU µs/tx | KB read | Uniform point reads/s | CPU µs |
|---|---|---|---|---|---|
| `26026d2` | 407, 422, 453 | 5,438 | 525 | 10,059; 10,917; 11,794 | 197 |
| Causes 1, 3 and 4 removed | 764, 752, 713 | 3,279 | 114 | | |
| And the read queue | 688, 838, 780 | 3,270 | 142 | | |
| And prefetch at any load | 664, 714, 792 | 3,582 | 127 | 14,489; 15,834; 18,244 | 153 |
| The previous row, with cause 4 back | 671, 736, 710 | 3,636 | 123 | | |
| With blocks of 4 KiB instead | | | | 17,874; 18,164; 17,490 | 135 |
| That, built with cgo | | | | 17,939; 18,110; 18,547 | 133 |

Causes 1 and 3 were not timed apart. On a busy host, removing cause 1 alone cut TPC-C's reads from about 1,000 to 300 KB. Removing cause 4 changed only the p99: 151 to 176 ms against 176 to 235.

### Cached plans

A plan that costs at most 400 rows no longer measures the much larger ranges that it rejected. It still measures the range that it reads. That loads the blocks that the execution needs anyway, and took 5% to 7% of the CPU with those reads.
Sampling that check was rejected: one large tenant would then run with the plan of the small ones.

### Waiting for the disk

Uniform point reads on a busy host, two runs each. The CPU times are steadier than the rates.

| Design | Reads/s | CPU µs |
|---|---|---|
| `pread` | 9,634; 9,244 | 225; 221 |
| Four Go processors for each core | 13,411; 15,950 | 205; 174 |
| Release the processor through `runtime.entersyscallblock` | 7,957; 10,290 | 206; 224 |
| Request the block, yield once, then `pread` | 7,415; 16,837 | 184; 145 |
| **Request the block, and park while a worker waits for it (kept)** | 12,745; 17,225 | 170; 138 |
| The same, with a worker that releases its processor | 11,632; 15,756 | 189; 155 |

Wrong guess: that releasing the processor would be best. It wakes a thread for each read, and the queue wakes none.
The queue's cost is that one slow read delays those behind it. It needs Linux and a file system with `RWF_NOWAIT`; elsewhere reads block as before.

### Prefetch

`IN` lists prefetch 16 keys at a time, and so do index scans after their first 16 rows. On a saturated node that only added CPU time, so it now runs only while a processor is idle. Lookup joins do not prefetch, because they see one outer row at a time.

One client on cold data and a very busy host, three alternated runs, median ms:

| Statement | Without | With |
|---|---|---|
| `IN` list of 64 primary keys | 109, 68, 34 | 35, 37, 26 |
| 128 rows through a secondary index | 76, 222, 197 | 79, 83, 111 |

## Pebble's settings

Lookups that miss the block cache and hit the page cache, on 77 MB sampled from all tables of the three workloads. CPU µs, median of three runs.

| Block | Size with MinLZ, MiB | Lookup | With cgo | Size with zstd, MiB | Lookup | With cgo |
|---|---|---|---|---|---|---|
| 16 KiB | 57.7 | 29.7 | 12.1 | 43.6 | 71.9 | 25.2 |
| 8 KiB | 58.9 | 20.1 | 7.7 | 46.5 | 42.3 | 22.0 |
| 4 KiB | 60.8 | 15.8 | 10.0 | 49.5 | 38.3 | 11.9 |

| Variant, measured as under "Each change" | `orders`, tx/s | CPU µs/tx |
|---|---|---|
| Blocks of 8 KiB | 2,090; 2,056; 2,343 | 1,148 |
| **Blocks of 4 KiB (kept)** | 2,510; 2,272; 2,590 | 975 |
| 8 KiB, twice the row cache | 2,131; 2,155; 1,959 | 1,160 |
| 8 KiB, cgo | 2,742; 2,250; 2,304 | 1,117 |
| 8 KiB, L0 compacted at 2 sublevels instead of 8 | 2,421; 2,658; 2,745 | 939 |

| Setting | Decision |
|---|---|
| Block size | 4 KiB for flushes and compactions. Against 16 KiB it costs 2% of space for TPC-C and sysbench, and 16% for `orders`. [storage-tuning.md](storage-tuning.md) measured 5% to 10% more CPU for updates. Loaded files keep their own size. |
| cgo | No. With small blocks it gained nothing on a node, and took 40 to 60 MiB more of a budget of 256. |
| zstd | No. In Go it more than doubles the cost of a lookup, and writing costs five times as much. |
| Filters of the last level | Unchanged. They take 1.2% of the space, and their cost in writing was within the noise. Reading them was not measured. |
| File cache | 131,072 files instead of 16,384, within a quarter of the descriptor limit. With 15,000 files, a lookup cost 8 to 10 µs when all were open, and 44 to 49 µs with a cache of 8,192. An open file takes about 1.2 KB. |
| L0 threshold | Unchanged, but open. The lower one gained 27% above, in runs too short to show its compactions. It costs loads and large rows more, as [storage-tuning.md](storage-tuning.md) shows. |
| Value separation | Stays off, for the reasons in [row-compression.md](row-compression.md). Not measured again. |
| Deletion pacing | Not measured. |

Applying one batch on several goroutines was rejected without a measurement. Pebble would need several batches, and a flush between them would store part of a transaction.

## Beside the peers

Commit `e6bc8fc`, 48 connections, 4 cores for the writer and 2 for each follower, three alternated runs of 4 to 8 s. Three comparisons ran at once on separate cores of one machine with one disk.
The clients of `orders` checked every read; the final checks were skipped. Rates are tx/s, with Transload's ratio of medians.

| In memory, three nodes | Transload | One MySQL | Group Replication | Galera |
|---|---|---|---|---|
| TPC-C, 4 warehouses | 1,144; 1,281; 1,251 | 893; 921; 985 (1.36x) | 913; 796; 894 (1.40x) | 1,198; 1,234; 1,199 (1.04x) |
| `orders`, 30,000 | 4,764; 5,935; 5,664 | 3,235; 4,457; 4,847 (1.27x) | 3,830; 3,563; 3,623 (1.56x) | 4,890; 5,272; 5,079 (1.12x) |

| One node with 640 MiB, and 2 to 2.5 GB of rows | Transload | One MySQL |
|---|---|---|
| TPC-C, 30 warehouses | 764, one run | Exited in its first run, probably at the memory limit |
| `orders`, 600,000 | 1,913; 1,624; 1,477 | 2,411; 2,370; 1,922 (0.69x) |
| Uniform point reads | 23,842; 24,932; 25,144 | 26,089; 26,461; 32,336 (0.94x) |

The targets of 2x, and of 1x for point reads, are missed, on data of only about four times the memory.

`orders` slows from run to run, and its ratio is below the 0.86x of the single run under "Problem". The two builds were not alternated on it here, so a regression is not excluded.
The cause is unknown. The candidates are L0's growing sublevels, the scrub that starts after 10 s, and the small blocks, which were compared only with 8 KiB on this workload.

`sustained` ran once for 60 s, with three nodes and the clients on 12 cores, beside bulk loads on the same disk. It held the 20,000 reads/s, but only 1,820 of the 6,000 tx/s. That run cannot tell whether an idle machine holds the rate.

## Tests

`TestQueuedReadsEqualDirectOnes`, `TestCachedLookupsEqualUncachedOnesInEverySnapshot` and `TestResultsFromDiskEqualThoseFromMemory` compare each fast path with the direct one.
`TestCheapPlanIgnoresSizeOfRejectedRange` and `TestStatementsWaitForTheDiskConcurrently` cover causes 1 and 4.
