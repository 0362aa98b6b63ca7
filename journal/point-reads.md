# The cost of a statement, and why linearizable point reads miss their target

## Problem

The target is MySQL's rate of sysbench point reads, about 325,000/s on 32 cores. Five nodes on one host reach a quarter
to two fifths of it.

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

## Not built

A leader lease would remove the round, and should give the one-node rate on the leader. It returns stale rows if the
leader's clock stops while a successor commits, as it can when a virtual machine is paused, so it cannot be the default.
A session that accepts stale reads can set `transload_read_consistency = 'local'`.
