# A slow processor, slow links, and the path to the source

## Problem

Only a [slow disk](slow-leader-disk.md) moved the leadership. `bench/faults` showed what else one node can cost. These are single runs of five nodes at 400 tx/s, on four cores of a busy machine, with the fault on the leader for 8 s:

| Fault | Before | Gap after | 90% of the rate after |
|---|---|---|---|
| A tenth of the processor | Half the rate throughout | 0.3 s | 2.9 s |
| 200 ms more round trip | 40% throughout | 0.2 s | 2.6 s |
| 15% loss | 54 to 162% from second to second; no handover | 0.3 s | Under 2 s |
| Only large packets lost | Gap of 8 s | 1.2 s | 1.2 s |
| Stalled disk | Gap of 2.3 s | 1.2 s | 1.2 s |
| Only the source unreachable | The stream stopped for good, in an earlier test | 1.2 to 1.6 s | Under 2 s |

Seven faults were also run on the leader during a load, a comparison and an index build, at 200 tx/s. Of those 21 cases, 20 met both targets. Syncs of 100 ms during an index build needed 6.1 s, because they cause no handover near bulk files.

With three sites at 1.5 and 30 ms, the leader left the distant one by itself. The loss of a site gave a gap of at most 0.8 s. A `COMMIT` took 4.3 ms with the distant site, and 4.0 ms without it. Nothing was run at 6,000 tx/s.

## The measure

Each member pings each other one, and reports the time in which a quorum responds. That is what a commit would wait for under its leadership.

| Option | Verdict |
|---|---|
| Commit latency | Followers have none to compare, and it grows with the load. |
| Time Raft's heartbeats | They are small, and only the leader sends them. |
| Pings on the append link | They would queue behind the leader's own entries. |
| Pings on their own stream, each fourth of 1,500 bytes | Chosen. |

A throttled process sends its pings while it runs, and gets the responses within the same slice. So the latency starts when a ping is due, at a random time.

With 15% loss, about 28% of the pings need a retransmission. Their median is normal, but they take most of the time. The median is therefore weighted by time. A single pause of under a second does not move it.

## Against flapping

- The level depends on a ratio to another voter's latency, so a slow host moves nothing. An outstanding ping is timed in ticks, which a paused process misses.
- An overloaded leader is late too, and its successor would be. One that uses a quarter of its processors counts only its fastest round trip. The cost is that a leader with a third of its processor time stays.
- A limit of n − 1 handovers in ten minutes, as for disks, would ignore a series of real faults. The delay instead grows only while each leader in a row is unhealthy. That allows five handovers in the first hour.
- A slow member is the last choice as a successor, lets others campaign first, and gets no leadership for its zone.

## Transfer or step down

A transfer needs a successor with the whole log, and a path that loses large packets delivers none. So a stalled leader steps down. That also removed a second from the gap of a stalled disk: after a transfer, the followers wait for the former leader's responses.

## The source

A TCP connection without a login would count toward MySQL's `max_connect_errors`, so the probe is a login. Nobody probes while the lag samples arrive. The followers start 400 ms after the leader, and only if it is still failing. A path to the source that is slow but works causes no handover.

## A stalled follower

Its clients' row locks lasted until the multiplexer's timeout of 5 s. A shorter timeout would end every session, with its named locks, at each pause of a follower. The leader instead closes only the sessions whose row locks others wait for.

## Cost

By calculation, a leader sends 20 pings a second to each member, and a follower 7. That is about 10 KB/s in each direction between the leader and a follower. Members of release 637b8e9 respond to no ping and report no latency, so they are never the reason for a handover.

## The benchmark

The kernel at hand had no netem, and a TCP relay cannot lose packets. The affected paths are therefore routed through a TUN device. `strace` would stop a node at every system call, so a seccomp filter delays only the syncs.

## Tests

`health_test.go` in the consensus package, and `TestStalledFollowerLosesOnlyTheTransactionsThatBlockOthers`.
