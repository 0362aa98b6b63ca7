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

## Not built

- **Starting the index check when the load is published.** It would miss the entries that the stream writes for the last round.
- **Deferring compactions until the comparison ends.** That only moves their cost behind the benchmark's clock.
- **Checks that bypass the block cache.** On `freight`, reading blocks is 29% of the nodes' time, and page faults are 22%. Pebble's iterators cannot bypass it, and a check of the files alone would miss a lost chunk.

## Wrong guesses

- That the leader's death is costly. A new leader had its snapshot 0.15 s after the election; the throttle's ramp is the larger loss.
- That the stream's lookups in many sorted runs made the catch-up slow. The stream took about 1% of the nodes' time.
