# What separate machines showed

Current figures are in docs/reference/performance-takeover.md and docs/reference/performance-traffic.md.

## Hot rows collapsed once clients were a network away

On one host, skewed `oltp_write_only` beat MySQL. With the client 2 ms away and 256 threads it did 363, 341 and 338 tx/s on five nodes,
against Group Replication's 801, 846 and 741, while uniform keys were 1.6 times the peer. Locks were granted first come, first served, so a
transaction that already blocked many others queued behind ones that blocked nobody. Granting by the number of blocked waiters gave
1,284, 1,290 and 1,360 on the same machines. A loopback benchmark could not have shown this, because lock hold times there are too short.

## Wrong guess: the load is slow under traffic or with little memory

Loads ran at 67 to 83 MB/s with `--memory 1GiB` under traffic, and at 269 MB/s with the default budget and an idle source. Catch-up was
4,100 tx/s at both data sizes, too steady for a CPU limit. The cause was neither memory nor traffic alone: the runs had different leaders, and a plain
TCP test gave 118 MB/s from the source to one and 294 MB/s to the other. Moving leadership raised catch-up to 7,079 and 9,471 tx/s.
Protocol compression now helps such links (catch-up.md).

## Data larger than memory

Reserving huge pages takes memory from the page cache as well as from the process, so it made a 32 GB machine one of 1.5 GB. The first plan gave
both systems the same limit. A member of the group with a 1 GB buffer pool was killed for lack of memory at limits of 2.2 and 3.5 GB, so the group ran
without one; direct I/O keeps the page cache from helping it. In one trial each, on different machines, four clone threads copied 1.5 GB to four
members in 64 s and the default in 122 s, so the peer uses four.

The takeover kept its lead there, at 17 times. `oltp_read_write` lost to the group, at 11 ms of the leader's CPU for a transaction. A local
reproduction at 256 MiB showed garbage collection and not cache misses, and its fix did not close the gap at 1 GiB. The group also wins that workload with
three nodes and data in memory, so cache misses cannot be the whole cause. `oltp_write_only` on three nodes fell from 1.4 to 1.1 times the group
between two builds, on different machines. Neither is explained.

## Wrong guess: reads do not scale with nodes

With one client machine, 3, 5 and 7 nodes all gave about 46,000 reads a second. That was the client's tunnel. Six client machines get 106,000 from one
node and 166,000 from five.

## Smaller findings

- `migrate check` reported 164 kB for two million fresh rows, because MySQL's table statistics were stale.
- A login on a node with a capped disk was closed after 10 s without an answer, which also failed that run's final data check; the
  replicas' hashes were equal. Such a login now gets error 1290.
- These machines start their ephemeral ports at 16384, which collided with the tests' reserved ports.
- The machines have no systemd, so the runbook was followed with the unit's `ExecStart` run by hand as its user.
