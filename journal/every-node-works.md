# Using every node in a load and a comparison

## Problem

The leader decodes every row twice. It needs 55 processor-seconds for each GB of `narrow` in the load, and 38 for JSON in each pass. One slow machine therefore set the pace while the others idled.

| Share of the leader's profile | `narrow`, load | JSON, comparison |
|---|---|---|
| Decoding and checking values | 23% | 80% |
| Index entries and their sort | 20% | |
| Merging them into files, which each follower does too | 21% | |
| The rows' sstables, or their iterator | 12% | 7% |

## Options

| Option | Decision |
|---|---|
| Each node reads the source | Not built. All sessions must start within one pause of the source's commits, so the slowest node would set the time for which writers wait |
| A follower compares a range with its own copy | Not built. It cannot open a view at an earlier index. At a later one, a wrong value that the stream has overwritten would go unnoticed |
| A follower writes a range's files | Not built. It would remove a third of `narrow`, but the leader must still merge and ingest, as a follower must |
| Followers decode batches of rows | Built. The work has no state, so nothing is committed differently, and a failure costs no second read of the source |
| A slow leader hands over | Built, for all that the leader cannot pass on |

## Decoding on followers

A range query sends batches of 256 KB of cells, four at a time, and visits the results in order. The load and the comparison do not notice.
The leader still checks the order of the keys, and rereads documents with unknown paths. A batch goes to the follower with the lowest latency times its calls in progress.
After 400 ms or any error the leader decodes the batch itself, and gives that follower nothing for 1 s, doubling up to a minute. A member of 89daf07a refuses the service, which has the same effect.

Each row then crosses the leader's link twice more. So only rows with a mean value under 48 bytes are offloaded, and only while the leader is short of processors.

Comparing the leader's own time for a batch with a follower's would not show that shortage: a saturated Go process finishes a short local job at once, and notices a response late.
The signal is the delay of a timer of 10 ms. It covers the process's own work, other tenants and a CPU quota alike.

## Handing over

The [estimate of capacity](leader-capacity.md) in consensus sees neither other processes nor pauses, and moves no leadership during a load. A leader whose timers are late for a second during a scan of 64 MB or more therefore compares capacities.
Each voter of its zone hashes on all processors for 200 ms. The result is divided by the probe's share of the process's time, so the leader's other work does not lower it.
The leadership moves if a member has twice the leader's capacity in three probes. The comparison is repeated at most once a minute.

The transfer itself is the one of consensus, which checks the successor's health and disk. The former leader then reports no capacity for an hour, so that the estimate does not return the leadership.

## A slow follower's index check

The first measurement showed a tail that nobody had suspected. One follower checks all indexes of a table, because the sums belong to one view. With that follower slow, the comparison of `narrow` took 17 s instead of 8.
Running every check twice would double the followers' work at 1.5 TB. A second follower instead starts the same check in each round, and continues only if it scans twice as fast after 3 s.

## Result

`bench --measures takeover --nodes 3 --source-mb 300 --source-cores 2 --takeover-rate 200 --skip-leader-kill --slow-node ...` on eight cores, so each node has two and the nodes are the limit.
The slow node is stopped for 15 of every 20 ms. Single runs on a busy host, in seconds:

| Slow node | `narrow`, before the second index check | `narrow` | `json`, before the second index check |
|---|---|---|---|
| None | 16.4 | 15.4 | 12.1 |
| The leader | 27.7 | 21.5 | 15.9 |
| A follower | 25.5 | 17.6 | 13.7 |

The handover comes 2.5 to 4 s after the start, which is most of what a slow leader still costs. A longer takeover should therefore meet the target of 1.3; none was run.
The gain of decoding on followers was not measured by itself. By the profile it is at most a fifth of the leader's time for `narrow`, and three quarters for JSON.

A follower that is distant but responds within 400 ms still gets batches if no other is faster. That was not tried.
