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

All rows carried the 20,000 reads. The saturation is above 9,000 tx/s in memory. **The p99 is missed**, and its cause is not established: the second and third rows differ more than their settings explain.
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

## What to build next

1. **Shorten the serial apply**, which caps a large leader near 16,000 tx/s. Decompressing the entry and compressing its rows are 60% of that goroutine at 16 cores, and depend on no state.
   An entry waits for at least a sync between its append and its commit, so a pool can do both by then, keyed by index and term. The batch stays one atomic write. That computes to 2.5 times the cap.
2. **Start a transaction on its follower.** The follower takes the first snapshot itself, and tells the leader its index only with the first write or lock. The leader keeps recent views for that, as
   followers do now. A transaction that only reads then never reaches the leader. One that writes after its view is gone is the open case: the follower must have pinned the view without waiting.
3. **Execute writes on followers.** The leader grants each lock together with the row's newest version, and receives the write set, resolved and compressed. That moves 34% of its time at most, so 1.5x.
   It is also the only way to shorten a hot row's lock, if a follower may pass it between its own transactions ([follower-round-trips.md](follower-round-trips.md)). Gap locks, unique checks and cascades make it the riskiest.
4. Measure the p99 on separate machines before any work on it. On one host the clients, the relay and the hypervisor are in the tail.
