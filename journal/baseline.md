# The baseline

The tag `baseline` is commit `f9f088fc9c0bb3872dfbf4cb4f71d170da0ace9a`, an early version in which the whole takeover runs. Later versions are measured against it, with the later version's `bench` and `--binaries`.

Five nodes on one 32-core virtual machine, three runs alternated with commit `12523e6`. [docs/reference/performance.md](../docs/reference/performance.md) has the flags and the peers. The host was disturbed during the first run of each.

| Measure | `baseline` | `12523e6` | Gain of the medians |
|---|---|---|---|
| Takeover of 400 MB at 250 tx/s, leader killed, s | 4.15, 1.32, 1.52 | 1.16, 1.50, 1.46 | 1.0x |
| Load, MB/s | 521, 576, 542 | 342, 658, 493 | 0.91x |
| Catch-up, sysbench uniform, tx/s | 80,997, 86,359, 82,516 | 78,165, 84,418, 85,642 | 1.0x |
| Catch-up, sysbench pareto, tx/s | 106,451, 104,447, 97,247 | 52,194, 96,450, 89,795 | 0.86x |
| `oltp_write_only`, pareto, tx/s | 1,535, 1,576, 1,302 | 5,654, 5,699, 5,685 | 3.7x |
| `oltp_read_write`, pareto, tx/s | 1,466, 1,428, 1,183 | 3,783, 3,622, 3,313 | 2.5x |
| `oltp_insert`, tx/s | 18,505, 17,414, 15,823 | 16,482, 18,367, 16,811 | 0.97x |
| Point reads per s | 48,673, 43,919, 33,530 | 25,330, 57,183, 57,235 | 1.3x |

The write freeze in the baseline's `transload demo` was 23 ms, in one run outside this comparison.

The migration shows no gain. The baseline already had the parallel load, which is bound by the disk, and the pipelined stream. Pareto catch-up was slower in all three runs, by 8% in the two undisturbed ones; a run lasts 0.3 s, and the cause was not investigated. The gain in client writes is described in [row-locks.md](row-locks.md), and that in reads in [read-index.md](read-index.md).
