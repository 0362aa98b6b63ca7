# The followers' work, and the time after a load

## Problem

`narrow` was taken over only 1.3 times as fast as by 637b8e9. A timeline of five nodes on 26 cores showed where 36 s went for 0.9 GB:

- Each follower used 2 to 4 cores during the load. It sorted and wrote the same index files as the leader, and compacted from the middle of the load on.
- After the load, the last lookups of changed rows took 4.3 s. The index check took another 4.6 s after them.

## Roofline

A plain `SELECT` costs the source 7.4 processor-seconds per GB of `freight`, and 14 per GB of `narrow`. The application leaves 2.8 of its 4 cores, which allows 380 and 200 MB/s with nothing left for latency.
The leader used 2 to 5 of its cores on average, so the source and its [throttle](health-throttle.md) limit the copy.

## Changes

| Change | Gain alone |
|---|---|
| A follower downloads index files while its link has spare capacity | 524 to 382 processor-seconds per GB on all nodes, and 36.1 to 32.2 s. Single runs, with the download forced |
| Compactions wait for 112 sorted runs while L0 is under 4 GiB | Not timed alone. Each commit also adds runs of metadata, so the limit of 48 was reached after about 30 commits |
| They also wait on a node that restarts during the load | Not timed. That node had used a core for 7 s of a load of 28 s |
| A leader's first groups last up to 1 s | Not timed alone. It had made 23 groups in 12 s. A leader that dies in its first 8 s loses up to 1 s more |
| The index check starts with the last lookups | Not timed alone |
| Those lookups use 8 connections, and tasks of 400 keys | Not timed alone |

With all but the third, followers used 0.3 to 1 core during a load of 0.7 GB of `narrow`, all nodes took 172 s per GB, and 1.6 s remained after the load. That host was quieter and the traffic half as much, so those figures are no ratio.

### When to download

| Rule | Decision |
|---|---|
| A download has reached 400 MB/s | Failed. Busy nodes never measured that, even on loopback |
| The leader times both ways | Not built. It sees only the quorum, and would flood a distant minority |
| Each follower's fastest recent download is three times the rate at which it stores files (chosen) | It needs no rate constant and no new message. A link that becomes busy returns to deriving |

It sends more bytes, also between zones. `TestLinkHasSpareCapacityOnlyFarBelowItsPeakRate` covers the rule. It was not run on a limited link.

## 56e7de24 against 637b8e9

The [earlier method](end-to-end-speed.md#method) applies, with seed 7. `freight` (1.4 GB, 1,000 tx/s) ran beside `narrow` (0.6 GB, 250 tx/s) on one disk.
Each had 4 cores for the source, one for the clients and 11 for five nodes. The builds alternated, the leader was killed, and all 12 full verifications were equal.

| | `freight`, old | `freight`, new | `narrow`, old | `narrow`, new |
|---|---|---|---|---|
| Takeover, MB/s | 54.9; 50.4; 59.1 | 101; 113; 114 | 18.2; 20.4; 22.4 | 34.3; 38.9; 39.3 |
| Loaded after, s | 11.3; 12.8; 11.8 | 11.0; 10.5; 10.4 | 25.1; 20.4; 18.1 | 13.2; 11.4; 11.2 |
| Compared after, s | 25.3; 27.6; 23.5 | 13.8; 12.3; 12.1 | 32.9; 29.3; 26.6 | 17.4; 15.3; 15.2 |
| CPU of all nodes, s/GB | 93; 81; 57 | 41; 36; 35 | 532; 482; 424 | 210; 188; 187 |
| Source's CPU, in plain SELECTs | 3.35; 3.24; 3.30 | 1.86; 1.51; 1.50 | 4.29; 3.38; 3.82 | 1.94; 1.70; 1.66 |
| p50 before, ms | 3.1; 3.4; 3.1 | 3.3; 3.4; 3.4 | 5.7; 8.5; 6.6 | 8.8; 6.2; 7.4 |
| p50 during, ms | 7.0; 8.0; 6.9 | 7.8; 6.3; 6.5 | 10; 15; 13 | 16; 13; 13 |
| p99 before, ms | 77; 17; 76 | 74; 74; 15 | 26; 92; 69 | 94; 41; 75 |
| p99 during, ms | 74; 72; 90 | 85; 19; 125 | 120; 101; 124 | 133; 91; 99 |
| Full `verify`, MB/s | 144; 103; 144 | 160; 193; 214 | 114; 108; 87 | 104; 100; 142 |
| Its CPU of all nodes, s/GB | 31; 36; 20 | 20; 18; 14 | 57; 57; 51 | 95; 99; 72 |

- The ratios of the medians are 2.06x and 1.91x. Commit 5697f68 had 2.05x and 1.30x, the latter with more data and traffic. So wide rows gained nothing, and both miss 3x.
- About 40 s per GB of `narrow` moved into the verification, probably as deferred compactions.
- The p50 about doubles. The source stalls without any read too, so these runs give no ratio for the p99.
- Alone on the machine, shortly before that commit, single runs reached 151 MB/s on 2 GB of `freight`, 185 without the throttle, and 57 on `narrow`.

## Not built

- **Starting the index check when the load is published.** It would miss the entries that the stream writes for the last round.
- **Deferring compactions until the comparison ends.** That only moves their cost behind the benchmark's clock.
- **Checks that bypass the block cache.** On `freight`, reading blocks is 29% of the nodes' time, and page faults are 22%. Pebble's iterators cannot bypass it, and a check of the files alone would miss a lost chunk.

## Wrong guesses

- That the leader's death is costly. A new leader had its snapshot 0.15 s after the election; the throttle's ramp is the larger loss.
- That the stream's lookups in many sorted runs made the catch-up slow. The stream took about 1% of the nodes' time.
