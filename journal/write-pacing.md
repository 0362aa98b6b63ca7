# Pacing flushes and compactions

**Problem.** At 6,000 tx/s a node writes 85 MB/s on average, yet its commit p99 on a disk of 250 MiB/s was 33 ms. A flush and several compactions write as fast as the
processors allow, the disk's limit engages, and the log's syncs wait behind them.

| Option | Result |
|---|---|
| A constant rate | Helps at one load. It stalls apply on a fast disk. |
| A rate from Pebble's `EstimatedDebt` | Not built. The estimate includes a cascade through every level, so by its formula it is tens of GB in a large database that keeps up. |
| Lower the rate when syncs are slow | Not built. It must keep probing, and each probe is a stall; a busy processor looks like a slow disk. |
| **Credit from commits, and feedback from the backlog** | Needs no knowledge of the disk |

- A flush earns two bytes for each committed one. It writes at most what its memtable took, so it ends before the next is half full, at any rate of commits.
- Compactions have the same minimum, or 1.5 times their average of the last 30 s. That settles where they are busy two thirds of the time.
- Pebble lets any lower level's debt back up into L0. The rate therefore doubles with each two sublevels beyond 8, and is unlimited from 16.
- A paced flush keeps the log longer, so the forced flush now comes at 768 MiB of entries instead of 512.

## Measurements

`bench/limited-disk.sh` on a machine of 32 cores, with the three cases at once on separate cores. Three alternated runs of 55 s each; the first pair had a busy host.

| Case | Unpaced | Paced |
|---|---|---|
| 6,000 tx/s, 250 MiB/s: p99, ms | 22.0, 33.3, 33.7 | 11.9, 6.5, 5.7 |
| The same, p99.9 | 43, 51, 53 | 20, 13, 14 |
| 6,000 tx/s, 160 MiB/s: p99 | 37.5, 64.5, 66.5 | 12.8, 8.0, 8.1 |
| The same, p99.9 | 64, 83, 83 | 48, 36, 59 |
| No limit on either: tx/s | 9,764, 13,078, 14,402 | 10,905, 13,508, 14,408 |

The bytes written were the same. In the two quiet pairs at 6,000 tx/s, pacing cost 1% to 7% more CPU for each transaction.

**What failed.** A simulated first-in, first-out disk showed no difference (p99 of a sync 2.1 and 2.4 ms). Pebble keeps only 512 KiB of each file in flight, so such a queue stays short.
The harm comes from a limit that is enforced in time slices, as the kernel's throttle is. Runs on a shared host showed only its noise.

**Not measured:** a database with five levels, where compactions write four times as much. Pacing cannot help once the average exceeds the disk; that needs value separation.
