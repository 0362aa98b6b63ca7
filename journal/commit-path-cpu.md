# Polling and batching under write traffic

## Problem

In TPC-C, a follower spent 32% of its CPU in the event loop: after each read probe it polled for 100 µs for the next one.
A log entry held only 2.7 transactions.

## Options

Three nodes on an idle machine, with 4 cores for the leader and 2 for each follower. Three alternated runs of 3 s. The two workloads ran at the same time on different cores.

| TPC-C, 4 warehouses, 32 clients | tx/s | Leader's CPU, µs/tx | Follower's |
|---|---|---|---|
| Always poll | 1,475; 1,520; 1,517 | 2,306; 2,055; 2,217 | 491; 414; 479 |
| Both limits below (kept) | 1,494; 1,623; 1,609 | 2,120; 2,019; 2,107 | 357; 343; 390 |
| Those, and the proposer yields before it forms an entry | 1,309; 1,552; 1,753 | 2,408; 2,178; 1,968 | 379; 354; 365 |
| Those, and a reader yields before it sends a probe | 1,382; 1,617; 1,600 | 2,297; 2,099; 2,102 | 386; 396; 396 |
| Those, and only one entry awaits its commit | 1,381; 1,612; 1,512 | 2,264; 2,072; 2,167 | 355; 325; 340 |

| Uniform point reads, 64 clients | Thousands per s | Leader's CPU, µs | Follower's |
|---|---|---|---|
| Always poll | 50.8; 46.9; 48.5 | 59; 64; 61 | 3.8; 3.8; 3.9 |
| A budget that polls rarely while polling mostly times out | 47.9; 63.4; 49.0 | 62; 47; 60 | 2.6; 1.9; 2.4 |
| No polling while a goroutine is runnable | 54.1; 45.5; 51.6 | 55; 65; 57 | 3.6; 4.1; 3.4 |
| Both limits (kept) | 48.2; 56.3; 48.9 | 62; 53; 60 | 2.3; 2.1; 2.5 |
| Never poll | 53.7; 44.8; 50.0 | 53; 65; 58 | 2.0; 2.4; 1.9 |

## Choice

The two limits save a quarter of a follower's CPU in TPC-C. The budget gives that gain; that of the check for runnable goroutines is within the noise.
Polling stays, because it gained 12% for readers on nodes with idle processors ([point-reads.md](point-reads.md)). That case was not measured again.

I had expected larger entries and fewer probes to save the leader several percent. None of the three ways showed a gain on the leader, so none was kept.
