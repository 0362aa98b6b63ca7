# Where the time goes

The main job is a takeover from a busy source, with the leader killed halfway through the load. These are single runs of `9b88bd85`. Nothing was tuned.

**This is not the full size.** No cluster of machines was available. Five nodes, MySQL 8.4 and the clients shared one virtual machine with 32 cores, 125 GiB and one disk.
Its 57 GB of free space had to hold seven copies and their logs, so the source had 4 GB instead of 1.5 TB. The nodes' data fit in the page cache.

## The table

The source is offered 1,000 or 6,000 transactions a second. The second rate is the peak that the product is meant for.

| | Load, 1,000 tx/s | Comparison, 1,000 tx/s | Load, 6,000 tx/s | Comparison, 6,000 tx/s |
|---|---|---|---|---|
| Time, s | 22.3 | 14.4 | 36.9 | 27.6 |
| Limit, s | 14.3 | 3.6 | 14.3 | 3.6 |
| Whole job against its limit | | 36.7 s, 2.0 times | | 64.5 s, 3.6 times |
| Half of the nodes, 90%, and the last had finished, s | 22.3, 22.3, 22.3 | 14.5, 14.5, 14.5 | 36.9, 37.0, 37.0 | 27.7, 27.7, 27.7 |
| Long tail, s | At most 0.1 | At most 0.1 | At most 0.1 | At most 0.1 |
| Busy cores of the leader, and of a follower | 1.3, 0.3 | 1.9, 0.7 | 1.2, 0.3 | 1.5, 0.6 |
| Leader's CPU: computing, network calls, disk calls, % | 75, 10, 15 | 87, 5, 7 | 77, 10, 13 | 91, 4, 6 |
| Follower's CPU: the same, % | 53, 15, 31 | 82, 6, 12 | 55, 15, 29 | 88, 3, 9 |
| Share of the time in which a follower syncs its log | 0% | 45% | 1% | 31% |
| Leader's readers that wait for the source's rows | 5.3 | 11.0 | 7.0 | 11.3 |
| ... for the throttle that protects the source | 8.0 | 1.1 | 4.8 | 0.2 |
| ... for a connection, or for a key range to read | 2.2 | 3.1 | 3.7 | 5.8 |
| Idle cores of the 32, including those that wait for the disk | 26 | 23 | 24 | 22 |
| Disk: busy, and MB/s read and written | 96%, 1,044 | 97%, 843 | 93%, 1,117 | 95%, 1,159 |
| Application's rate, median and p99, over both phases | | 1,000 tx/s, 4.5 ms, 61 ms | | 3,402 tx/s, 1,016 ms, 1,172 ms |
| The same before the takeover | | 1,000 tx/s, 1.9 ms, 8.4 ms | | 5,494 tx/s, 964 ms, 1,091 ms |
| Why the last node was last | No node lagged; the killed one had caught up | No node lagged | As at 1,000 tx/s | No node lagged |

At 6,000 tx/s the source was saturated before the takeover began, so those latencies are queueing. After the first run, every node equaled the source in a comparison through SQL. The second had only the product's own comparison.

The remaining steps ran separately:

| Step | Result | Where the time goes |
|---|---|---|
| Cutover through the proxy at 6,000 tx/s | The longest gap between commits was 32 ms with 64 connections, and 120 ms with 2,000 | Not measured |
| Traffic on the cluster: 6,000 tx/s and 20,000 reads/s for 30 s | Both rates held. The p99 was 90 ms for writes and 16 ms for reads; the benchmark reports no median. | The leader used 4.5 cores, and a follower 1.7. Each synced its log for 71 to 75% of the time, and the disk wrote 1,031 MB/s. On average 62 transactions waited for their commit, and 2 reads for the quorum. |

## How it was counted

- **The limit** is that of the disk, which wrote 1,100 MB/s for four `dd` processes with direct I/O. The load must read 4 GB, and five nodes each store 2.35 GB. The comparison must read 4 GB again.
  It omits the application's own I/O and the transactions that arrive meanwhile, so it is optimistic at 6,000 tx/s. CPU is no limit: the nodes used 127 CPU-seconds in the first run, or 6 s on their 20 cores.
- **A node has finished** when its applied index, polled ten times a second, reaches the leader's at the end of the phase. With five nodes, 90% is the last one.
- **CPU** comes from `/proc`, and its shares from Go's CPU profiles. The load's leader is the two nodes that led, less one follower. **Waiting** is the mean number of goroutines in each state, from two profiles a second. The disk's figures come from `/proc/diskstats`.

```sh
go run ./bench --peers= --rounds 1 --seed 1 --measures takeover --source-mb 4000 --source-cores 8 --client-cores 4 --threads 128 --duration 10s --takeover-rate 1000
go run ./bench --peers= --rounds 1 --seed 1 --measures sustained --duration 30s --warm-up 5s
go run ./bench --peers= --rounds 1 --seed 1 --measures proxy --duration 5s
```

## What stands in the way

- **The nodes mostly wait, and there is no tail.** On this machine they wait for the shared disk, through the source: it is at or near its limit in every phase, and the source reads from it. Separate disks would remove that limit, so this table does not predict a real cluster.
- **The throttle holds back half of the load's readers** at 1,000 tx/s, and the application's p99 still rises sevenfold. At 6,000 tx/s it does not protect the application, which loses 38% of its rate. Here the nodes' writes slow the source too.
- **The comparison starts 3 s after the load,** and never overlaps it in these runs. It is 39 to 43% of the job, and its readers wait for the source.
- **Traffic writes 48 KB for each transaction on each node,** which fills the disk at the target rate.
- Not measured: anything that grows with size, such as the compaction that slowed the largest load, and a network.
