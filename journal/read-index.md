# Linearizable reads

## Problem

Every statement on every node needs a read index. sysbench point selects over five nodes ran at 43,000/s with 64 clients, far below one MySQL server. A closed loop is bound by latency, and a read waited about 1.4 ms.

## Options

**Raft's ReadIndex.** Not used. Each call broadcasts a heartbeat and passes through the Raft loop on every node, and each response may trigger an append.

**Rounds on the leader** (until commit 900140d). A follower asks the leader, which shares one confirmation round among all requests. This needs the fewest messages, but a follower's read takes two round trips, and waits at two levels of batching.

**Probes from the reading node** (kept). The node asks the leader and one other voter at once. Its own term is the third vote. The leader keeps no state for it. Probes and answers are written on the calling goroutine when the socket has room.

**Leases.** Measured later, in point-reads.md. They would remove the round trip, but a paused virtual machine can stop its clock, and a pause must never cause a wrong answer.

Quiet 32-core machine, alternated, three runs each:

| | Rounds on the leader | Probes |
|---|---|---|
| Read index, 1 client, median µs | 177, 179, 149 | 129, 113, 123 |
| Read index, 64 clients, thousands/s | 126, 117, 144 | 130, 121, 117 |
| Read index, 2,000 clients, millions/s | 1.2, 1.1, 1.2 | 3.1, 3.1, 2.7 |
| Point selects, 64 clients, thousands/s | 46, 43, 43 | 71, 71, 60 |
| Point selects, 256 clients | 102, 99, 90 | 116, 108, 92 |
| Point selects, 1,024 clients | 107, 95, 107 | 125, 82, 108 |

The single round trip and the inline writes were measured together. Inline writes alone, tried on the older protocol, gave 0 to 20% on a loaded machine.

The costs: with 64 clients a read takes twice the CPU (46 against 20 µs), since batches are smaller. And a follower that reaches only the leader can no longer serve reads.

## What did not show

A mutex profile blamed the channel that all reads of a batch wait on: each goroutine takes its lock again when it wakes. With one channel for each read, 2,000 clients went from 1.3, 1.4, 1.6, 2.2 to 2.1, 2.2, 2.6, 1.6 million/s, and their median wait from 810-1,320 to 630-720 µs. On point selects the change was lost in the noise. Both were measured on a loaded machine only.

I expected the read index to be the ceiling for point selects. With many clients it is not: it sustains 25 times their rate. A follower's profile has half of its time in system calls, and 26% in the scheduler looking for work, because five processes each assume 32 cores. With `GOMAXPROCS=6` the same binary did 115, 101, 120 thousand/s against 70, 68, 90 with 1,024 clients, and 80, 48, 80 against 55, 37, 61 with 64 (loaded machine).
