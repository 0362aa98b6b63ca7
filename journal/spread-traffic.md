# The target's traffic with clients on all nodes

## Problem

The target is 6,000 freight transactions and 20,000 reads a second on 2,000 connections, with a commit p99 under 15 ms and saturation at 9,000 tx/s. The question was what the leader spends and
waits for when the writers, too, are spread over five nodes, and whether any cost is large enough to remove.

## Measurements

`bench --measures sustained --sustained-spread-writers` on one host of 32 virtual cores: 8 for the leader, 3 for each follower, and 12 for the clients and the relay that delays the links.
300 MB of data, so everything is in memory. Single runs of 9 s, in which the hypervisor withheld 0.2 to 1 core on average. Every read was checked, and in the first row also the final data.

| Writers | Round trip, ms | Log | Offered | Committed, tx/s | Commit: median, p99, ms | Read p99, ms | Busy cores: leader, follower |
|---|---|---|---|---|---|---|---|
| On the leader | 1.5 | Disk | 6,000 | 6,000 | 5.2; 21 | 22 | 5.3; 1.7 |
| Spread | 1.5 | Disk | 6,000 | 6,000 | 11.5; 42 | 32 | 5.3; 2.0 |
| Spread | 1.5 | tmpfs | 6,000 | 5,602 | 26; 92 | 211 | 6.3; 2.5 |
| Spread | Loopback | tmpfs | 6,000 | 6,000 | 2.1; 35 | 128 | 6.3; 2.2 |
| Spread | 1.5 | tmpfs | 12,000 | **9,358** | 23; 70 | 360 | 7.3; 2.3 |
| Spread | Loopback | tmpfs | 12,000 | 10,322 | 23; 77 | 77 | 7.5; 2.5 |

All rows carried the 20,000 reads. The saturation is above 9,000 tx/s in memory. **The p99 is missed**; [its causes](#the-commit-p99) were found later.
At saturation the leader's processors are the limit, and 175 to 193 of the 500 writers wait for their commit.

Two other sessions gave 4,600 to 5,600 tx/s with spread writers and a delay. In one, the hypervisor withheld five cores. In the other, the relay slept in one goroutine for each link, and each
held one of the benchmark's processors. I suspect that relay, and replaced it, but did not compare the two on one host.

Writers on the leader of three nodes, without reads or delay, reached 12,794 tx/s with 8 cores and 16,101 with 16. That is 1.26x instead of 1.8x. The larger leader used 11 cores, and its apply
goroutine 0.97 of one.

## Where the leader's time goes

A profile of the spread traffic at 5,600 tx/s, in shares of 800 µs for each transaction with its 3.6 reads. System calls (13%) and allocation (7%) are spread over the rows.

| Work | Share | Could a follower do it? |
|---|---|---|
| Executing writes | 20% | With the design below |
| Parsing and the plan cache | 8% | Yes |
| Resolving and submitting commits | 6% | The resolving |
| The rest of the sessions: its own fifth of the clients, their reads, and the links | 18% | By sending the leader fewer clients |
| Apply, of which the memtable and row cache 4.7, row compression 2.6, and decompressing the entry 2.3 | 10% | No |
| Binlog | 6% | No |
| Compressing and proposing entries | 5% | The compression |
| Go's scheduler | 6% | |
| Raft, probes, compaction and the remainder | 21% | |

**I had expected the system calls of forwarded sessions to be a large cost.** They are already batched ([leader-load.md](leader-load.md)): their reads and writes are 3% of the leader.
The goroutine that reads each link is 2.4%, growing stacks after a collection 1.7%, and decompressing the leader's own entries 2.3%. Each is below the noise of these runs, so none was changed.

## The commit p99

The same traffic with spread writers, a relay of 1.5 ms and one disk, on a quiet host. A temporary build timed each phase in the nodes. Single runs of 6 s; each cell is the median and the p99 in ms.

| Nodes; cores of a follower | Variant | The client's `COMMIT` | Wait for an entry | From the proposal to the commit | A sync | A forwarded `INSERT` |
|---|---|---|---|---|---|---|
| 5; 3 | | 10.2; 46 | 0.8; 3.6 | 4.9; 11.8 | 0.7; 5.4 | 4.4; 16.4 |
| 5; 4 | | 8.1; 16.4 | 0.7; 3.1 | 3.9; 10.2 | 0.5; 3.4 | 3.3; 7.2 |
| 5; 4 | A second run | 7.9; 17.6 | 0.7; 3.6 | 3.7; 10.9 | 0.5; 4.3 | 3.5; 7.9 |
| 5; 4 | No batching of forwarded messages | 7.1; 16.8 | 0.7; 4.0 | 3.7; 10.7 | 0.5; 3.8 | 2.5; 7.7 |
| 5; 4 | No interval between entries | 7.9; 19.6 | 0.5; 3.2 | 3.7; 11.5 | 0.5; 3.4 | 3.7; 10.6 |
| 5; 4 | A sixth of the traffic | 6.0; 9.1 | 0.4; 1.6 | 3.1; 4.9 | 0.4; 1.2 | |
| 3; 8 | | 7.1; 12.8 | 0.6; 2.0 | 3.3; 5.7 | 0.4; 1.8 | 3.5; 6.5 |
| 3; 8 | tmpfs | 6.2; 9.8 | 0.5; 1.1 | 2.7; 4.2 | 0; 0.1 | 3.3; 5.7 |

**Most of the 42 ms was the test's followers.** With 3 cores they were 70% busy, and their clients waited for a processor; six other runs of the first row gave 28 to 38 ms. A quorum hides a slow follower from the leader's
clients, but not from its own. With a fourth core the p99 is 16 to 18 ms, and half of what then exceeds the median is the replication, on a disk that five nodes share. The relay adds 2.1 ms instead of 1.5, and a commit crosses it twice.

Three nodes of 8 cores gave 12.8; 17.8; 18.3 ms in this series, and 12.8; 18.6; 16.8 in a later one. **So 15 ms is met in two runs of six.** In the run with 18.3 ms the followers measured 12.6, so the clients' own process is in the tail too.
One run with five nodes on tmpfs had 48 ms at the clients and 17 at the followers, and one with 3 cores fell to 5,279 tx/s while the hypervisor withheld half a core.

I had suspected the two deliberate waits. Batching costs a forwarded statement 0.9 ms in the median, and saves a tenth of the processor time on three nodes, but neither wait is in the tail.
Ending a batch's interval at the next write instead of by a timer changed nothing: medians of 7.2; 8.3; 6.9 ms against 7.1; 7.1; 6.8 on another host. It was not kept.

## Beside the peers

`bench --nodes 3 --leader-cores 4 --follower-cores 3` with 64 connections on the leader or primary, and one disk. Three alternated runs of 4 s, in tx/s, with Transload's ratio of medians.

| Workload | Transload | Group Replication | Galera | The writer's µs/tx, in that order | Final check |
|---|---|---|---|---|---|
| TPC-C, 4 warehouses | 1,389; 1,634; 1,767 | 1,033; 1,042; 1,077 (1.57x) | 1,441; 1,507; 1,589 (1.08x) | 2,146; 3,232; 2,310 | Skipped |
| `orders` | 6,966; 5,284; 6,152 | 3,558; 3,665; 3,297 (1.73x) | 5,279; 5,285; 5,274 (1.17x) | 589; 942; 668 | Passed |
| Skewed `oltp_read_write` | 1,349; 1,333; 1,190 | 1,059; 1,048; 930 (1.27x) | 1,159; 1,153; 1,228 (1.15x) | 2,826; 3,385; 2,878 | Failed on Galera, which ended the others |
| The same, with Galera corrected, on another host | 1,494; 1,463; 1,212 | 1,116; 831; 1,007 (1.45x) | 976; 1,199; 1,173 (1.25x) | 2,647; 3,447; 3,071 | Passed |

**Both targets, 2x and 1.5x, are missed.** Every writer's four cores are nearly full, so the ratios follow the processor time.

- Galera's check failed because its `AUTO_INCREMENT` steps by the number of nodes. Its range reads therefore returned a fraction of the rows, which favored it, probably in earlier comparisons too. The benchmark now turns that step off. TPC-C and `orders` ran before that.
- In `oltp_read_write`, the worst gap, scans tested `id BETWEEN` again on every row. Omitting that gave 1.05x, from 1,336; 1,268; 1,049 tx/s, and 6% less processor time; the table includes it.
- What remains there is flat: system calls 19%, stepping over the old versions of hot rows in the memtable 17%, and allocation 8%.

## What was built from this

[The prepared apply](prepared-apply.md), [predicted statements](predicted-statements.md), and [the leader on the fastest machine](leader-capacity.md).
Parsing on followers was not built. It is 6% of a saturated leader, and a third of that was one loop over the bytes of strings, which is now vectorized.
