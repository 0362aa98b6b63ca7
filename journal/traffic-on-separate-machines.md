# Mixed traffic on separate machines

The target is 6,000 freight tx/s for 30 minutes. [docs/reference/performance-traffic.md](../docs/reference/performance-traffic.md) has the current figures. This entry has the attempts behind them.

## The split of the connections, commit 3064608

After [the work on the leader's load](leader-load.md), the old setup still gave 3,900 tx/s, although the leader's machine was 16% idle. The first guess, its CPU, was wrong for that setup:
480 writers with transactions of about 120 ms cannot exceed 4,000 tx/s. The kernel reported round trips of 5 to 14 ms to three followers, and 54 ms to the fourth.

| Writers; purging connections | Leader | Freight tx/s | Purges per s; needed |
|---|---|---|---|
| 480; 6 | The machine with the slow link | 3,900 | Not read |
| 960; 6, for 40 s | Another | 5,940 | Not read |
| 1,050; 6, for 160 s | The same | 5,920, then 4,320 | 10.4; 24 |
| 1,044; 18, for 190 s | The same | 4,099 | 6.3; 19 |

The second row changed two things at once. More purging connections made the purge slower: each batch took 3.6 s instead of 0.7. The probable cause is admission control,
which gives long statements a fixed share of a saturated leader; at 3,000 tx/s a batch took 0.2 s and the purge kept up. A purge holds its locks while it waits, and probes of range locks were 4% of the profile.
The next step is to count a write that holds locks as short for longer.

## The earlier runs, commits 81d3311 and d00f8c3

### Thirty minutes of mixed traffic

![Rates, commit latency, memory and disk space over 30 minutes](traffic-30-minutes.svg)

The database began with 12 GB of freight rows. Three client machines spread 2,000 connections over all nodes.

| Operation | Connections | Offered, per s | First five minutes | Last five minutes |
|---|---|---|---|---|
| Freight transaction, skewed keys | 480 | 6,000 | 3,649 | 3,819 |
| Point read of a row of 3.75 KB | 1,490 | 20,000 | 19,998 | 20,001 |
| Queue transaction with `SKIP LOCKED` | 16 | 200 | 89 | 91 |
| Purge of the rows of 200 transactions | 6 | For 75% of the transactions | 12.9 | 13.5 |
| Report over 2.3 GB | 8 | Unlimited | 0.7 | 0.5 |
| Median and p99 of `COMMIT`, ms | | | 52; 146 | 55; 149 |
| p99 of a read, ms | | | 98 | 103 |

No result was wrong. Afterwards every byte matched the 7.1 million committed transactions, and the five nodes' hashes were equal.

**The run was not uninterrupted.** In minute 15 the leader's disk of 24 GB filled and that node stopped, because reports kept 9 GB of obsolete
files open. From minute 17 the nodes were upgraded under traffic to the fix, commit `d00f8c3`, and that node returned after an operator freed some space. In the last nine minutes
no node's database exceeded 17 GiB. All 2,382 failed freight transactions fall between the stop and the node's return. No run of 30 minutes has used the fix throughout.

#### What limits it

The leader's CPU. Its process used 5.3 cores, or 1.4 ms for each freight transaction with its share of the other work. The network tunnel and the virtual
machine's agent used 1.3 more. At that cost 6,000 tx/s need 8.4 cores.

| Work of the leader | Share |
|---|---|
| Parsing, executing and committing writes | 23% |
| Compaction and flushes | 21% |
| Storage lookups for writes, including the checks for duplicate keys | 15% |
| Sending, storing and applying the log | 10% |
| Snapshot reads and reports | 9% |
| Sockets of forwarded statements | 7% |
| Garbage collection | 5% |
| Other | 10% |

A commit through a follower takes three round trips. To a busy leader, one took 8 ms in the median and 20 ms at p95, so this network alone exceeds a p99 of 25 ms.

### Faults

The same traffic from two client machines, at 2,000 freight tx/s so that no backlog hides the effect. Each fault ran once. Latency is that of a whole freight transaction, in the
worst interval of 5 s. No result was wrong, and the final check passed on the node whose disk was replaced.

| Event | p99, ms | p99.9, ms | Longest gap, ms | Failed freight transactions | Failed reads |
|---|---|---|---|---|---|
| None, 160 s | 489 | 581 | 316 | 0 | 0 |
| None, the next 5 s | 920 | 992 | 657 | 0 | 0 |
| `kill -9` of the leader | 739 | 809 | 698 | 155 | 298 |
| The leader is cut off for 15 s | 823 | 924 | 714 | 353 | 598 |
| A follower's disk has 5 MiB/s and 100 IOPS for 25 s | 304 | 435 | 222 | 0 | 142 |
| A follower's disk is replaced, the first 70 s | 310 | 687 | 136 | 1,291 | 4,165 |
| All nodes restart in turn, with two leader changes | 1,180 | 1,584 | 449 | 0 | 1,492 |

- The cause of the gaps without a fault is not known.
- A restart closes each connection once. That is the failed read of each of the 1,490 readers; writers reconnected before their next transaction.
- Clients return to their first node every 5 s, and an empty node refuses them. It served after 187 s, with a snapshot of 8.7 GB.
