# The cost of a statement, and why linearizable point reads miss their target

## Problem

The target is MySQL's rate of sysbench point reads, about 325,000/s on 32 cores. Five nodes on one host reached a quarter
to two fifths of it. The event loop, described last, about doubled that.

## Figures

An otherwise idle 32-core virtual machine, 8 tables of 50,000 rows, prepared statements, sysbench on the same cores.
Each cell has three runs of 2 s, alternating with MySQL 8.4. The data was not verified after these runs; `make bench`
does that.

| Workload, clients | One MySQL | One node | Five nodes | Five nodes, `GOMAXPROCS=12` |
|---|---|---|---|---|
| Point reads, 64 (thousands/s) | 317, 325, 338 | 400, 400, 430 | 67, 72, 73 | 65, 75, 77 |
| Point reads, 256 (thousands/s) | 290, 295, 313 | 378, 388, 395 | 114, 119, 122 | 121, 142, 143 |
| `write_only`, pareto, 64 (tx/s) | 2,945, 3,213, 3,524 | | 7,844, 8,080, 8,297 | 9,255, 10,594, 10,576 |
| `read_write`, pareto, 64 (tx/s) | 2,750, 3,493, 3,539 | | 4,205, 4,565, 4,742 | 2,915, 3,201, 3,314 |
| `insert`, 64 (tx/s) | 13,618, 17,729, 19,235 | | 17,990, 19,323, 21,074 | 16,904, 20,614, 21,097 |
| Commit p99 (ms) at 6,000 updates/s and 20,000 reads/s on 1,990 connections, 6 s | 71, 13, 156 | | 6.0, 15.3, 3.8 | |

## Where the time goes

A one-member cluster confirms no reads, and it beats MySQL. Of its CPU, 45% is the `write` system call, 18% is Pebble's
`Get`, about 20% is the executor and 4% is the protocol and routing. So the statement path is near its limit, and the gap
is the confirmation.

With 64 clients that each wait for their answer, MySQL's rate means 200 µs for a read. Waking a thread is slow on this
machine: with one client, a confirmation round took about 500 µs while other jobs ran. A linearizable read needs at
least one round and parks its goroutine a second time, and Go wakes threads one after another, so the reads of a batch
resumed 400 µs after their confirmation on average (1,230 µs with 256 clients). No arrangement of rounds fits in 200 µs
here. The same effect raises the CPU for a read from 40 µs to over 100 µs.

## Tried

| Change | Result |
|---|---|
| Write confirmations on the caller's goroutine, and wake readers outside the mutex | Between -6% and +32% on a loaded machine. The consensus layer has since adopted it. |
| One channel for each waiting read | A mutex profile at 1,024 clients showed 390 s of waiting in 3 s on the lock of the one channel that a batch shared. Removing it did not raise the rate at 256 clients (119,000/s before and after). My guess that it was the only serial limit was wrong. |
| A share of the cores for each local node | `GOMAXPROCS=12` gains 31% in `write_only` and loses 30% in `read_write`, whose leader needs the cores. Not adopted. |

## The event loop

A read woke five threads: its connection's goroutine twice, two peers, and the receiver of the answers. `internal/eventloop`
replaces them with a few workers that poll one epoll set between statements. A request is read and joins a batch, a probe
leaves, and the statement runs when the batch is confirmed. No goroutine parks.

Design points:

- **Confirm first, then execute.** Executing in parallel with the round would save about 35 µs of 400, and needs a second
  execution whenever a write commits in between. It was not built.
- **A socket is in Go's poller or in ours, never both**, or each request would still wake a thread. It moves by duplicating
  its descriptor, and moves back when an operation would block. TLS sits above that and is unaware.
- **A statement may block.** If no worker has polled for 1 ms, they are written off and a new one starts. A score for each
  connection keeps writers and slow readers on their goroutines.
- **Several probes in flight.** Over a link of 4 ms, a read waited for the previous round and then its own. Now a probe
  waits at most 200 µs for its predecessor. This was not measured on separate machines.

An idle 32-core virtual machine, as above but with uniform keys. Three alternating runs of 2 to 3 s; thousands of reads a
second, and the servers' CPU for each read. The host took CPU from the first run of the loop. Answers were not verified here.

| Clients | MySQL 8.4 | Before | Event loop, first settings |
|---|---|---|---|
| 64 | 308, 318, 337 (72 µs) | 65, 60, 75 (213 µs) | 101, 130, 132 (115 µs) |
| 256 | 288, 286, 313 (76 µs) | 101, 96, 115 (167 µs) | 117, 172, 177 (99 µs) |
| 2,000 | 213, 218, 235 (83 µs) | 67, 74, 70 (223 µs) | 93, 129, 122 (130 µs) |

The target is still missed. Execution takes about 35 µs here, the response's `send` about 25 µs with the wake-up of the
client, and a round has four more sends, shared by two or three reads at 64 clients. A round takes 110 to 290 µs, because
a probe waits for the statement that the peer's worker is executing.

| Variation, one run each | 64 clients | 256 clients |
|---|---|---|
| All clients on the leader | 166 | 225 |
| The same with a leader lease, which sends no probes | 250 | 219 |
| Transparent huge pages for the heap | 130 | 148 |

The lease is commit d9134d7. It gains 50% with 64 clients and nothing with 256, and it misses the target too, so from 256
clients on the limit is the statement's cost and not its confirmation. It returns stale rows if the leader's clock stops
while a successor commits, as it can when a virtual machine is paused, and it was removed.

I expected more workers to cut the latency. They lowered the rate: a worker that is started for a short backlog costs two
futex calls and finds cold caches. In single runs, no spinning cost 12% at 64 clients, and a probe every 40 µs instead
of 200 µs cost 23%. On a machine with a load average near 100 none of this could be seen, since runs differed by 30%.

| Backlog for each worker that starts another; spinning | 64 clients | 256 clients |
|---|---|---|
| 2; two workers for 100 µs (the first settings) | 137, 140, 143 | 150, 157, 176 |
| 4; three for 300 µs | 144, 145, 155 | 172, 168, 190 |
| 8; three for 300 µs | 121, 125, 134 | 168, 179, 200 |
| 8; two for 100 µs | 112, 122, 128 | 140, 185, 191 |
| 16; three for 300 µs | 72, 78, 80 | 152, 167, 165 |
| 1; three for 300 µs, and at most four workers | 160, 173, 155 | 202, 197, 189 |

A backlog of 4 was adopted, with the shorter spin, which costs little and takes less CPU from writes. The limit of four workers is
best only because five nodes share the host, and would throttle a node that has its own. The effect on `read_write`, whose probes
now pass through the loop, is not known: the host took most of the CPU during those runs.

The fault suite's clients write too often to be attached, so `TestConnectionsThatOnlyReadSeeNoStaleRow` was added. It catches
a ticket without a confirmation and one whose timeout counts as success. It did not catch a ticket that joins a probe already
in flight, whose window is one round; a unit test does.
