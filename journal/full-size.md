# The main job at full size

`bench/fullsize` made these tables. Each is one run. **The rows are computed and compress a hundredfold, so no figure here says anything about a disk's bandwidth or about MySQL.**
A latency near 1 s is the clients' largest backlog: the source was saturated then.

## The question

Do the [choice of the faster transport](load-network.md#when-the-sources-cores-limit-the-reads), the [cheaper digests](upstream-cost.md) and the [single merge](single-index-merge.md) bring 1.5 TB on five nodes of 8 cores within an hour, with all defaults?
On loopback nothing is compressed, so only separate machines can tell. A rehearsal of 150 GB on the same six machines precedes the full run.

## Five machines, with all defaults

The code was 7de254e5 with the changes of the commits from 9372127a to 2e4895a2. 1.5 TB in 400 million rows, with 6,000 tx/s offered by 256 connections on the source's machine. Each table had **one** random index, because a disk had 24 GB.
The machines were virtual, with 8 cores, 32 GB and TLS on a network that is tunnelled in software. The source's machine was the fastest of six in a test of five seconds.

**A cutover could begin after 3,352 s, which is 448 MB/s, or 2.6 times the limit.** Writes froze for 37 ms. The source kept 98.6% of its rate in the load and all of it in the comparison, and had purged 10.5 million transactions when the load ended.
The load's last tenth had 83% of the first's rate. No file waited for sorted runs. The independent check found all 407,053,151 rows and their index entries as the 21,138,715 attempted transactions require. It reads each range on one of the nodes.

**The application's p99 rose from 60 ms to about 1 s,** which is its clients' largest backlog. The health throttle does not apply to this source, whose machine was nearly saturated.

| Phase | Seconds | Half of the nodes, 90% and the last had finished, s | Peak lag, s | Application, tx/s | Median; p99, ms | Longest gap, ms | Failed |
|---|---|---|---|---|---|---|---|
| application alone | 20.0 |  | 0.0 | 6004 | 3.7; 60.4 | 29 | 0 |
| load | 1942.5 | 1943; 2859; 2859 (member-3) | 25.5 | 5917 | 33.9; 1063.6 | 283 | 0 |
| comparison | 1408.2 | 1409; 1409; 1409 (member-1) | 15.8 | 6002 | 7.6; 877.4 | 90 | 0 |
| cutover | 0.4 |  | 0.0 | 18588 | 1.6; 5.7 | 7 | 538 |
| traffic | 180.1 |  | 0.0 | 5918 | 39.5; 1064.7 | 638 | 163 |
| check | 357.7 |  | 0.0 | 0 | 0.0; 0.0 | 0 | 0 |

| Phase | Seconds | Limit, s | Ratio | How the limit is counted |
|---|---|---|---|---|
| load | 1942 | 800 | 2.4 | The application left 1.8 of the source's cores idle. Plain range queries read 1052 MB/s for each core that they used |
| comparison | 1408 | 489 | 2.9 | Those cores hash every byte with SHA-256, at 1721 MB/s each |
| takeover | 3351 | 1289 | 2.6 | Their sum, because the second read must follow the load |

| MB/s in each tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| load | 790 | 976 | 1146 | 875 | 751 | 747 | 603 | 798 | 651 | 655 |
| comparison | 1214 | 1159 | 1259 | 1318 | 1236 | 865 | 871 | 924 | 928 | 1141 |

| Fault | Node | Seconds into the phase | Down, s | Caught up after its restart, s | Received a snapshot |
|---|---|---|---|---|---|
| erase-follower in the load | member-2 | 412 | 2 | 14 | true |
| kill-leader in the load | member-1 | 849 | 2 | 3 | false |
| stop-follower in the load | member-3 | 1299 | 600 | 1063 | true |
| kill-leader in the comparison | member-2 | 611 | 2 | 2 | false |
| kill-leader in the traffic | member-5 | 76 | 2 | 4 | false |

| Phase | Process | Leads | Busy cores; threads that wait for one | Machine's idle; stolen cores | Disk read; written, MB/s; busy | All read; write calls, MB/s | Machine's link in; out, MB/s | In a log sync | Compactions | Peak sorted runs; waits for them, s | Peak data; memory, GB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| application alone | source | 100% | 4.6; 2.0 | 1.8; 0.2 | 0; 82; 26% | 24; 9 | 0; 0 | 50% | 0.0 | 2; 0 | 0.0; 6.1 |
| application alone | clients | 0% | 1.3; 1.6 | 1.8; 0.2 | 0; 0; 0% | 0; 23 | 0; 0 | 0% | 0.0 | 0; 0 | 0.0; 0.1 |
| load | source | 100% | 5.0; 3.4 | 1.1; 0.2 | 0; 43; 13% | 33; 52 | 0; 41 | 42% | 0.3 | 9; 0 | 0.4; 15.6 |
| load | member-1 | 44% | 2.0; 0.5 | 4.9; 0.7 | 4; 16; 4% | 87; 30 | 0; 16 | 1% | 0.2 | 16; 0 | 16.9; 15.0 |
| load | member-2 | 56% | 2.3; 0.5 | 4.9; 0.4 | 3; 18; 4% | 108; 31 | 0; 15 | 1% | 0.2 | 18; 0 | 16.9; 15.2 |
| load | member-3 | 0% | 0.4; 0.0 | 7.1; 0.3 | 3; 9; 2% | 39; 11 | 0; 3 | 0% | 0.0 | 11; 0 | 11.1; 14.7 |
| load | member-4 | 0% | 0.5; 0.0 | 6.6; 0.7 | 5; 16; 4% | 56; 18 | 0; 3 | 1% | 0.1 | 16; 0 | 16.9; 14.7 |
| load | member-5 | 0% | 0.7; 0.0 | 6.8; 0.4 | 6; 16; 4% | 58; 20 | 0; 5 | 1% | 0.2 | 18; 0 | 16.9; 14.7 |
| comparison | source | 100% | 5.2; 2.6 | 1.2; 0.1 | 0; 59; 18% | 32; 99 | 0; 90 | 46% | 0.2 | 10; 0 | 0.6; 15.6 |
| comparison | member-1 | 0% | 4.1; 1.1 | 2.7; 0.9 | 9; 30; 10% | 64; 46 | 0; 17 | 5% | 1.8 | 57; 0 | 17.0; 15.2 |
| comparison | member-2 | 43% | 3.7; 0.3 | 4.1; 0.1 | 3; 35; 6% | 69; 35 | 0; 1 | 2% | 1.3 | 43; 0 | 16.9; 15.3 |
| comparison | member-3 | 0% | 2.2; 0.2 | 4.8; 0.6 | 12; 25; 7% | 71; 28 | 0; 5 | 3% | 0.7 | 314; 0 | 17.9; 15.5 |
| comparison | member-4 | 0% | 2.4; 0.2 | 5.5; 0.2 | 9; 37; 6% | 57; 36 | 0; 0 | 2% | 1.2 | 41; 0 | 17.0; 15.2 |
| comparison | member-5 | 57% | 4.8; 1.0 | 2.5; 0.3 | 10; 32; 9% | 161; 32 | 0; 2 | 3% | 1.7 | 42; 0 | 16.9; 15.3 |
| traffic | member-1 | 0% | 2.2; 0.4 | 4.5; 0.7 | 5; 21; 16% | 38; 22 | 0; 7 | 23% | 0.5 | 19; 0 | 17.0; 15.3 |
| traffic | member-2 | 58% | 3.7; 1.9 | 3.1; 0.3 | 8; 44; 23% | 73; 27 | 0; 6 | 33% | 0.7 | 21; 0 | 17.0; 16.0 |
| traffic | member-3 | 0% | 2.5; 0.2 | 4.6; 0.3 | 15; 42; 14% | 69; 35 | 0; 6 | 16% | 1.0 | 16; 0 | 17.8; 15.7 |
| traffic | member-4 | 0% | 1.8; 0.1 | 5.7; 0.0 | 8; 48; 8% | 36; 35 | 0; 5 | 10% | 0.8 | 21; 0 | 17.0; 15.3 |
| traffic | member-5 | 42% | 3.3; 1.2 | 3.7; 0.4 | 3; 37; 14% | 64; 28 | 0; 3 | 29% | 1.0 | 33; 0 | 17.0; 15.6 |

The incoming bytes of the links were sampled on the wrong interface, so they read 0. The limit is not that of the first run: this source was slower for plain reads, and had fewer idle cores.

- **The source's cores are the limit.** Its application takes 5.9 of 8, and the reads got up to 1.5. The leader's readers waited for its bytes or for a connection. A follower used 0.4 to 0.7 cores in the load.
- **The last node was last because of its fault.** It was down for ten minutes, in which about 420 GB of rows were loaded. Its delta then took 16 minutes and 31 GB of the network, for a state of 16 GB, and the log two more.
  It left that node with 314 sorted runs for a while.
- **The indexes left no debt.** Each had 56 to 114 runs. The nodes held at most 18 sorted runs in the load, against 120, and a debt of 0.2 GB at its end. The later compactions are those of the stream's updates.
- **The third leader received the binlog twice, uncompressed,** at 165 MB/s, and lagged by 5 to 12 s. A comparison by digests reads no rows, so it never learns that compression is faster. The second copy was probably that of the snapshot's watcher. The comparison fell from 1,240 to 900 MB/s.
- The cluster carried 5,918 of the 6,000 tx/s. A killed leader caused a gap of 638 ms.

### What stands in the way

1. The upstream spends about 630 µs on a transaction, and its clients 190. That is the general commit path. A GB of digests now takes 1.1 s, of which SHA-256 is 0.65.
2. A GB of compressed rows takes it about 1.2 s. Half of that is for each frame of 32 KiB: its code tables and its system call. Frames of 96 KiB were tried, but the host was too busy to time them.
3. **The stream's lookups still take 150 to 200 µs for each transaction** in the comparison. In a profile late in the load, a third was the large cell's second lookup, and a quarter opened files, since only 5,000 may be open. Sorted runs are no longer the cause.
4. The leader needs 6 cores in the comparison, up to 4 of them for its own digests.
5. A follower that receives a snapshot keeps waiting to derive a merge step that has long been committed. It downloads its files meanwhile, so that costs nothing else.

## The rehearsals

Two rehearsals found these. The single merge's gain was [measured alone](single-index-merge.md#result), the others' were not.

| Finding | Change |
|---|---|
| The first round took 51 s, at 100 to 270 MB/s. A plain binlog filled the link, and reads that waited for the link held the source's only slot | A blocked write [releases its slot](admission-control.md#a-slot-that-was-not-used). The binlog is compressed once most reads are |
| Followers spent 4 cores on compactions, and 150 GB took 4.4 GB instead of 1.5. Each streamed update wrote its unchanged large cell again, and a flushed file with the new cells of two tables spanned all of the second. So compaction rewrote everything that was loaded | The stream omits unchanged large cells, and their files end at each large table. Followers then used 0.3 to 0.6 cores |
| An update of a computed row lost its large cell | The upstream with computed rows always writes it |

## One host, with staged indexes: unfinished

The code was 8789fb4a, on an otherwise idle host. 1.5 TB with two random indexes. The source and its application had 12 cores, and three nodes shared 20. Two nodes and the source were on tmpfs.
**The load took 646 s. The run was stopped at 22% of the comparison,** when its time on the host ended; at that rate the comparison extrapolates to 28 minutes. So it has no cutover and no check.
The application kept 6,000 tx/s, and its p99 rose from 2 to 21 ms.

| Phase | Seconds | Half of the nodes, 90% and the last had finished, s | Peak lag, s | Application, tx/s | Median; p99, ms | Longest gap, ms | Failed |
|---|---|---|---|---|---|---|---|
| application alone | 14.0 |  | 0.0 | 6000 | 0.9; 2.1 | 8 | 0 |
| load | 646.1 | 647; 647; 647 (member-1) | 32.5 | 6000 | 1.2; 10.9 | 444 | 0 |
| comparison | 362.9 |  | 26.4 | 6006 | 1.5; 21.4 | 52 | 0 |

| Phase | Seconds | Limit, s | Ratio | How the limit is counted |
|---|---|---|---|---|
| load | 646 | 158 | 4.1 | The application left 7.1 of the source's cores idle. Plain range queries read 1333 MB/s for each core that they used |

| MB/s in each tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| load | 2087 | 2388 | 2491 | 2471 | 2514 | 2594 | 2458 | 2525 | 2241 | 1751 |
| comparison | 783 | 1019 |

| Fault | Node | Seconds into the phase | Down, s | Caught up after its restart, s | Received a snapshot |
|---|---|---|---|---|---|
| kill-leader in the load | member-1 | 318 | 2 | 3 | false |

| Phase | Process | Leads | Busy cores; threads that wait for one | Machine's idle; stolen cores | Disk read; written, MB/s; busy | All read; write calls, MB/s | Machine's link in; out, MB/s | In a log sync | Compactions | Peak sorted runs; waits for them, s | Peak data; memory, GB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| application alone | source | 100% | 4.2; 0.1 | 7.1; 0.0 | 0; 0; 0% | 24; 21 | 26; 26 | 1% | 0.0 | 2; 0 | 0.0; 2.7 |
| application alone | clients | 0% | 1.4; 0.1 | 7.1; 0.0 | 0; 0; 0% | 1; 23 | 26; 26 | 0% | 0.0 | 0; 0 | 0.0; 0.1 |
| load | source | 100% | 8.6; 1.2 | 2.4; 0.0 | 0; 0; 0% | 32; 2533 | 2644; 2644 | 0% | 0.2 | 9; 0 | 0.2; 3.9 |
| load | clients | 0% | 1.3; 1.3 | 2.4; 0.0 | 0; 20; 0% | 1364; 67 | 2644; 2644 | 0% | 0.0 | 0; 0 | 0.0; 0.2 |
| load | member-1 | 49% | 4.4; 0.2 | 11.1; 0.0 | 0; 47; 5% | 1460; 79 | 2644; 2644 | 1% | 0.0 | 15; 0 | 22.5; 3.8 |
| load | member-2 | 0% | 0.5; 0.1 | 11.1; 0.0 | 0; 0; 0% | 176; 63 | 2644; 2644 | 0% | 0.0 | 15; 0 | 22.5; 3.7 |
| load | member-3 | 51% | 4.9; 0.3 | 11.1; 0.0 | 0; 0; 0% | 1452; 85 | 2644; 2644 | 0% | 0.0 | 11; 0 | 22.5; 3.8 |
| comparison | source | 100% | 6.7; 1.7 | 4.0; 0.2 | 0; 0; 0% | 39; 193 | 197; 197 | 0% | 0.4 | 9; 0 | 0.2; 3.9 |
| comparison | clients | 0% | 1.5; 1.2 | 4.0; 0.2 | 0; 0; 0% | 1; 23 | 197; 197 | 0% | 0.0 | 0; 0 | 0.0; 0.1 |
| comparison | member-1 | 0% | 6.1; 7.2 | 1.7; 0.1 | 1; 30; 7% | 80; 29 | 197; 197 | 4% | 1.7 | 49; 0 | 22.5; 3.5 |
| comparison | member-2 | 0% | 6.0; 7.2 | 1.7; 0.1 | 0; 0; 0% | 82; 28 | 197; 197 | 0% | 1.6 | 57; 0 | 22.5; 3.9 |
| comparison | member-3 | 100% | 6.2; 6.0 | 1.7; 0.1 | 0; 0; 0% | 295; 37 | 197; 197 | 0% | 1.9 | 35; 0 | 22.3; 3.6 |

| Phase | Node | Mean goroutines | Function < its caller in the migration or the statement |
|---|---|---|---|
| load | member-1 | 7.5 | `source.peekedSocket.Read < source.observedSocket.Read` |
| load | member-3 | 7.4 | `source.peekedSocket.Read < source.observedSocket.Read` |
| comparison | member-1 | 9.4 | `storage.largeCellCursor.readKey < verify.indexSums.sumRange` |
| comparison | member-1 | 2.4 | `poll.Sleep < verify.monitorFreeSpace` |
| comparison | member-1 | 2.4 | `verify.listDifferingIndexes < verify.IndexService.runJob` |
| comparison | member-1 | 2.0 | `storage.tableFile.ReadAt < verify.indexSums.sumRange` |
| comparison | member-2 | 9.2 | `storage.largeCellCursor.readKey < verify.indexSums.sumRange` |
| comparison | member-2 | 2.2 | `poll.Sleep < verify.monitorFreeSpace` |
| comparison | member-2 | 2.2 | `verify.listDifferingIndexes < verify.IndexService.runJob` |
| comparison | member-2 | 1.9 | `storage.tableFile.ReadAt < verify.indexSums.sumRange` |
| comparison | member-2 | 1.5 | `storage.readFromPageCache < verify.indexSums.sumRange` |
| comparison | member-3 | 4.9 | `storage.largeCellCursor.readKey < verify.localRows.decode` |
| comparison | member-3 | 4.9 | `source.peekedSocket.Read < source.observedSocket.Read` |
| comparison | member-3 | 3.2 | `eventloop.Socket.Read < verify.pollIndexCheck` |
| comparison | member-3 | 2.3 | `storage.VisitKeys < stream.prefetchRows` |

**The nodes' cores limit the comparison.** They had 1.7 of 20 idle, while the source had 4.

- The followers' check of the indexes reads every large cell, although no index needs one. That is where 9 of their goroutines were.
- Both followers ran such checks. Whether the second was the repetition for a slow follower was not examined; on shared cores that would only slow the first.
- The stream's lookups took 27% of the leader's processor time.

## Earlier runs

The first two had the changes of [sorted-run-stall.md](sorted-run-stall.md), but not the three fixes under "What the runs found".

### The question for separate machines

On one host, the source and the nodes share their cores, and no byte crosses a link. So that run cannot say whether five nodes of 8 cores take over 1.5 TB from a source of 8 cores
within an hour, which machine or link limits them, whether a follower that loses its disk returns during the load, and whether the cluster then carries 6,000 tx/s.
The smallest cluster that answers it has six machines: five nodes, and the source with its application.

### Five machines

1.5 TB in 400 million rows, with 6,000 tx/s offered by 256 connections. Each table had **one** random index, because a disk had 24 GB. The machines were virtual, with 8 cores, 32 GB and TLS on a network that is tunnelled in software.
Other tenants took up to 5 of a machine's cores, and speeds varied by a factor of two.

**A cutover could begin after 3,758 s, which is 399 MB/s, or 4.8 times the limit.** Writes froze for 270 ms. The source had purged 8.2 million transactions when the load ended. No file waited for sorted runs.
The independent check found all 407,484,995 rows and their index entries as the 22,433,430 attempted transactions require. It took 627 s.

**One setting was not the default.** The comparison stood at 0.7% after 210 s, and the migration was then resumed with `compression=zstd` in the source's URL.

| Phase | Seconds | Half of the nodes, 90% and the last had finished, s | Peak lag, s | Application, tx/s | Median; p99, ms | Longest gap, ms | Failed |
|---|---|---|---|---|---|---|---|
| application alone | 20.0 |  | 0.0 | 6003 | 2.4; 53.5 | 38 | 0 |
| load | 1575.5 | 1576; 1576; 1576 (member-4) | 44.3 | 5779 | 24.8; 1087.8 | 154 | 0 |
| comparison | 2181.5 | 2182; 2434; 2434 (member-3) | 88.5 | 5197 | 189.4; 1133.3 | 181 | 0 |
| cutover | 5.7 |  | 0.0 | 6423 | 336.9; 593.5 | 59 | 1194 |
| traffic | 343.2 |  | 0.0 | 5166 | 51.5; 1163.8 | 924 | 294 |
| check | 626.5 |  | 0.0 | 0 | 0.0; 0.0 | 0 | 0 |

| Phase | Seconds | Limit, s | Ratio | How the limit is counted |
|---|---|---|---|---|
| load | 1,575 | 416 | 3.8 | The application left 2.3 of the source's cores idle. Plain range queries read 1,570 MB/s for each core, in a rehearsal on the single host |
| comparison | 2,181 | 359 | 6.1 | Those cores hash every byte with SHA-256, at 1,782 MB/s each |
| takeover | 3,757 | 775 | 4.8 | Their sum, because the second read must follow the load |

| MB/s in each tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| load | 653 | 1061 | 582 | 923 | 1298 | 1212 | 1161 | 1150 | 1249 | 908 |
| comparison | 438 | 943 | 883 | 1188 | 1039 | 672 | 1191 | 888 | 399 | 435 |

| Fault | Node | Seconds into the phase | Down, s | Caught up after its restart, s | Received a snapshot |
|---|---|---|---|---|---|
| erase-follower in the load | member-2 | 513 | 2 | 27 | true |
| kill-leader in the load | member-1 | 910 | 2 | 3 | false |
| stop-follower in the comparison | member-3 | 288 | 1140 | 1107 | true |
| kill-leader in the comparison | member-2 | 945 | 2 | 3 | false |
| kill-leader in the traffic | member-2 | 63 | 2 | 7 | false |

| Phase | Process | Leads | Busy cores; threads that wait for one | Machine's idle; stolen cores | Disk read; written, MB/s; busy | All read; write calls, MB/s | Machine's link in; out, MB/s | In a log sync | Compactions | Peak sorted runs; waits for them, s | Peak data; memory, GB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| application alone | source | 100% | 4.0; 1.8 | 2.3; 0.4 | 0; 116; 34% | 24; 10 | 0; 0 | 60% | 0.0 | 2; 0 | 0.0; 6.0 |
| application alone | clients | 0% | 1.2; 1.2 | 2.3; 0.4 | 0; 0; 0% | 0; 23 | 0; 0 | 0% | 0.0 | 0; 0 | 0.0; 0.1 |
| load | source | 100% | 4.5; 3.4 | 1.1; 0.9 | 0; 39; 18% | 26; 127 | 0; 131 | 47% | 0.1 | 10; 0 | 0.2; 13.8 |
| load | member-1 | 46% | 2.0; 0.5 | 4.8; 0.7 | 5; 16; 8% | 117; 29 | 58; 13 | 1% | 0.3 | 119; 0 | 15.4; 14.9 |
| load | member-2 | 0% | 0.8; 0.0 | 6.8; 0.3 | 5; 19; 6% | 59; 21 | 12; 3 | 1% | 0.2 | 120; 0 | 15.4; 15.2 |
| load | member-3 | 0% | 1.0; 0.1 | 6.0; 0.7 | 6; 17; 9% | 59; 22 | 9; 5 | 1% | 0.4 | 117; 0 | 15.4; 15.0 |
| load | member-4 | 54% | 2.6; 0.9 | 4.2; 0.5 | 0; 16; 5% | 136; 32 | 74; 17 | 1% | 0.4 | 122; 0 | 15.4; 15.1 |
| load | member-5 | 0% | 0.9; 0.2 | 4.2; 2.4 | 6; 17; 17% | 55; 18 | 9; 2 | 2% | 0.4 | 114; 0 | 15.4; 15.0 |
| comparison | source | 100% | 4.5; 3.1 | 1.1; 1.3 | 0; 34; 19% | 27; 34 | 0; 31 | 47% | 0.2 | 10; 0 | 0.5; 16.1 |
| comparison | member-1 | 3% | 2.0; 0.3 | 4.3; 1.5 | 6; 27; 15% | 44; 25 | 1; 0 | 6% | 1.3 | 106; 0 | 15.8; 15.1 |
| comparison | member-2 | 65% | 4.4; 1.1 | 2.2; 1.0 | 4; 24; 10% | 89; 24 | 24; 2 | 5% | 1.3 | 88; 0 | 15.8; 15.3 |
| comparison | member-3 | 0% | 1.5; 0.2 | 5.5; 0.6 | 6; 7; 5% | 25; 9 | 1; 3 | 0% | 0.4 | 92; 0 | 15.4; 15.1 |
| comparison | member-4 | 2% | 1.7; 0.1 | 5.4; 0.8 | 1; 28; 7% | 48; 28 | 5; 0 | 4% | 1.2 | 84; 0 | 15.8; 15.2 |
| comparison | member-5 | 31% | 2.6; 0.6 | 3.7; 1.5 | 5; 24; 13% | 47; 23 | 3; 1 | 6% | 1.2 | 84; 0 | 15.8; 15.2 |
| traffic | clients | 0% | 1.0; 0.5 | 4.2; 1.7 | 0; 0; 0% | 0; 20 | 1; 21 | 0% | 0.0 | 0; 0 | 0.0; 0.3 |
| traffic | member-1 | 0% | 2.2; 0.5 | 4.4; 0.7 | 8; 42; 24% | 42; 19 | 6; 6 | 33% | 0.5 | 13; 0 | 15.9; 14.8 |
| traffic | member-2 | 18% | 2.5; 0.6 | 4.5; 0.6 | 3; 45; 14% | 63; 20 | 7; 1 | 25% | 0.6 | 22; 0 | 15.9; 15.7 |
| traffic | member-3 | 0% | 3.4; 0.5 | 3.7; 0.6 | 2; 39; 13% | 76; 26 | 1; 3 | 18% | 0.9 | 146; 0 | 16.1; 9.5 |
| traffic | member-4 | 81% | 3.1; 1.2 | 3.5; 0.6 | 2; 43; 16% | 54; 18 | 20; 6 | 30% | 0.3 | 22; 0 | 15.9; 16.2 |
| traffic | member-5 | 0% | 1.1; 0.8 | 2.2; 4.4 | 8; 15; 48% | 30; 11 | 3; 2 | 57% | 0.5 | 15; 0 | 15.8; 15.1 |

| Phase | Mean goroutines of the leader's migration | Function < its caller in the migration |
|---|---|---|
| load | 7.3 | `scan.connPool.use < scan.RangeQuery.readOnOneConnection` |
| load | 5.7 | `storage.VisitKeys < stream.prefetchRows` |
| load | 4.5 | `source.compressedSocket.readFrame < source.compressedSocket.Read` |
| load | 2.6 | `commit.Epoch.replicateOutput < load.chunkQueue.add` |
| load | 2.3 | `source.observedSocket.Read < source.Conn.readPayload` |
| load | 1.2 | `source.definitionWatcher.useControl < source.definitionWatcher.readExecuted` |
| load | 1.0 | `poll.Sleep < unstreamed.Detector.Run` |
| load | 0.9 | `scan.Run < load.loader.copyJobs` |
| comparison | 9.1 | `source.compressedSocket.readFrame < source.compressedSocket.Read` |
| comparison | 2.7 | `storage.VisitKeys < stream.prefetchRows` |
| comparison | 2.4 | `storage.pebbleIterator.step < verify.localRows.consume` |
| comparison | 1.2 | `source.readAhead.sendBatch < source.readAhead.addRow` |
| comparison | 1.1 | `source.observedSocket.Read < source.Conn.readPayload` |
| comparison | 1.0 | `poll.Sleep < comparison.Comparer.startFirstNontransactionalCheck` |
| comparison | 1.0 | `poll.Sleep < unstreamed.Detector.Run` |
| comparison | 1.0 | `statemachine.Machine.WaitForChange < confirm.confirmer.waitForRound` |

- **The source's cores are the limit.** Its application takes 5.2 of 8, and the followers idle. Its rate was 96% of the offer in the load and 87% in the comparison. It fell to 3,500 tx/s whenever about 3 of its cores were stolen.
- **The last node was last because of its fault.** It was down for 19 minutes, and missed about 40 GB of written rows. It then needed 18 minutes for a delta and the log, while that log grew and compacted. A delta reads every row on both sides.
- **A leader must not serve that delta.** Its sender won an election meanwhile. The stream then fell 88 s behind, and the comparison gained 4% in six minutes.
- **Four of the leader changes had no injected fault.** One was the handover below. The others were elections, probably from stolen cores.
- The cluster carried 5,166 of the 6,000 tx/s, beside that delta and with a node that had lost 4.4 cores. A killed leader caused a gap of 924 ms.

### One host: unfinished

1.5 TB with two random indexes and three nodes. The source and its 128 connections had 9 cores, and **all three nodes shared another 9**, with 4 GiB each. Two nodes and the source were on tmpfs. Other work loaded the host's remaining 14 cores.
The load finished, with a killed leader and without a wait for sorted runs. **The run was stopped at 4% of the comparison,** when its time on the host ended. So it has no cutover and no check; rehearsals of 3 and 20 GB have both.

| Phase | Seconds | Half of the nodes, 90% and the last had finished, s | Peak lag, s | Application, tx/s | Median; p99, ms | Longest gap, ms | Failed |
|---|---|---|---|---|---|---|---|
| application alone | 20.0 |  | 0.0 | 6001 | 1.8; 17.0 | 14 | 0 |
| load | 1066.3 | 1067; 1067; 1067 (member-3) | 94.3 | 5865 | 11.1; 1037.4 | 117 | 0 |
| comparison | 499.2 |  | 150.9 | 5777 | 48.2; 1043.5 | 73 | 0 |

The load's limit is 368 s, counted as above with 2.6 idle cores, so it took 2.9 times that.

| MB/s in each tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| load | 2812 | 2983 | 2927 | 3064 | 1786 | 1310 | 2209 | 1257 | 673 | 591 |

| Phase | Process | Leads | Busy cores; threads that wait for one | Machine's idle; stolen cores | Disk read; written, MB/s; busy | All read; write calls, MB/s | Machine's link in; out, MB/s | In a log sync | Compactions | Peak sorted runs; waits for them, s | Peak data; memory, GB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| application alone | source | 100% | 4.7; 1.3 | 2.6; 0.6 | 0; 0; 0% | 25; 18 | 28; 28 | 1% | 0.0 | 3; 0 | 0.0; 2.8 |
| application alone | clients | 0% | 1.5; 1.2 | 2.6; 0.6 | 0; 0; 0% | 1; 23 | 28; 28 | 0% | 0.0 | 0; 0 | 0.0; 0.1 |
| load | source | 100% | 5.6; 2.5 | 1.4; 0.9 | 0; 0; 0% | 36; 1617 | 1683; 1683 | 0% | 0.3 | 8; 0 | 0.2; 3.9 |
| load | member-1 | 27% | 2.6; 2.5 | 0.7; 0.5 | 5; 40; 45% | 871; 57 | 1683; 1683 | 3% | 1.6 | 63; 0 | 22.9; 3.9 |
| load | member-2 | 73% | 4.0; 3.5 | 0.7; 0.5 | 0; 0; 0% | 950; 60 | 1683; 1683 | 0% | 2.4 | 63; 0 | 22.8; 3.8 |
| load | member-3 | 0% | 1.3; 1.5 | 0.7; 0.5 | 0; 0; 0% | 103; 44 | 1683; 1683 | 0% | 1.4 | 68; 0 | 22.9; 3.8 |
| comparison | source | 100% | 4.7; 2.6 | 1.3; 2.0 | 0; 0; 0% | 32; 290 | 328; 328 | 0% | 0.2 | 10; 0 | 0.3; 3.9 |
| comparison | member-1 | 0% | 2.2; 4.0 | 0.1; 0.4 | 15; 23; 51% | 59; 23 | 328; 328 | 14% | 3.4 | 85; 0 | 23.1; 3.9 |
| comparison | member-2 | 100% | 4.0; 4.1 | 0.3; 0.5 | 0; 0; 0% | 336; 29 | 328; 328 | 0% | 3.7 | 76; 0 | 22.9; 3.9 |
| comparison | member-3 | 0% | 2.0; 3.6 | 0.1; 0.4 | 0; 0; 0% | 56; 20 | 328; 328 | 0% | 2.8 | 80; 0 | 23.0; 3.9 |

| Phase | Mean goroutines of the leader's migration | Function < its caller in the migration |
|---|---|---|
| load | 8.4 | `storage.VisitKeys < stream.prefetchRows` |
| load | 5.3 | `source.nonceSocket.Read < source.observedSocket.Read` |
| load | 2.6 | `commit.Epoch.replicateOutput < load.chunkQueue.add` |
| load | 2.2 | `source.definitionWatcher.useControl < source.definitionWatcher.readExecuted` |
| load | 1.5 | `storage.TableWriter.Set < load.chunk.writeKey` |
| load | 1.1 | `source.nonceSocket.Read < source.streamSocket.Read` |
| load | 1.0 | `poll.Sleep < unstreamed.Detector.Run` |
| load | 0.8 | `scan.connPool.use < scan.RangeQuery.readOnOneConnection` |
| comparison | 11.5 | `storage.VisitKeys < stream.prefetchRows` |
| comparison | 1.8 | `storage.pebbleIterator.step < verify.localRows.consume` |
| comparison | 1.5 | `eventloop.Socket.Read < verify.tableComparison.waitForIndexCheck` |
| comparison | 1.4 | `source.readAhead.sendBatch < source.readAhead.addRow` |
| comparison | 1.2 | `source.nonceSocket.Read < source.observedSocket.Read` |
| comparison | 1.1 | `commit.waitUntilClosed < stream.resolver.submitOpenBatch` |
| comparison | 1.0 | `poll.Sleep < comparison.Comparer.startFirstNontransactionalCheck` |
| comparison | 1.0 | `poll.Sleep < unstreamed.Detector.Run` |

**The nodes' cores were the limit, from the time when the deferred compactions began.**

- Each node had compacted 27 GB when its estimated debt was still 17 GB, which fell by 0.9 GB a minute. Twelve compactions competed for the nine cores.
- A lookup of the stream cost about 300 µs for each transaction, against 155 on five machines. It probes up to 50 sorted runs, and 44,000 files through a cache of 5,000, since the limit on open files was 20,000.
  The primary indexes gain a run in each round, and Pebble compacts the deeper secondary indexes first.
- The leader got 3 cores for that and for four compactions, so the stream applied about 3,300 tx/s. A comparison waits until the stream has reached its snapshot, so it stood still.
- For the last 150 s, the followers were confined to 2 cores by hand. With the other 7, the leader removed a lag of 150 s, and compared 700 MB/s.

### What the runs found

| Finding | Change |
|---|---|
| Each round of a comparison began with the source's estimate of the row size, which is the compressed size for a Transload source. Its first queries were 150 times too large and read rows, not digests: 80% of all rows on five machines. Uncompressed, they filled the link, held the stream back, and made the leader hand over | The cluster's own rows correct the estimate |
| Queries that send rows took nearly all of the upstream's slots | [admission-control.md](admission-control.md) |
| With 40,000 files, Pebble's metrics took 0.75 of the leader's cores. The stream's count of sorted runs was a ninth of that | The stream counts once a second. `Machine.Size` is 59% of it, and is unchanged |

A run before these stopped with a malformed packet. The snapshot of a Transload source made each compressed reader a connection of its own while another still referred to it, so two queries shared it.

### What stood in the way

1. The stream's lookups, and the compaction of the indexes after the load. A single merge of each index's runs would remove most of both.
2. The built-in upstream spends about 700 µs on a transaction and 3.1 s on a GB of digests, of which SHA-256 is 0.6.
3. Only the load adapts its compression to the link. A comparison that must read rows does not.
4. Pebble opens every file beneath a new one with deletions, to estimate their size. That took half a core.

Wrong guess: that a study on one node had found all causes of the stall, and that 18 cores would do for four servers.

### The whole host: unfinished

Commit 77ce4430, with 1.5 TB, two random indexes and three nodes on 20 cores. The source and its 128 connections had the other 12. Two nodes and the source were on tmpfs.
**Compilers and tests ran beside it at low priority, and from the load's ninth tenth on the hypervisor took up to 4 of the source's cores.** The load took 533 s, or 2.6 times its limit of 202, with a killed leader.
The comparison ran at 120 MB/s and was stopped at 3%, since it would have needed three hours. The cause was [digests that timed out](upstream-cost.md#digests-that-timed-out). This run has not been repeated since the fix.

| Phase | Seconds | Half of the nodes, 90% and the last had finished, s | Peak lag, s | Application, tx/s | Median; p99, ms | Longest gap, ms | Failed |
|---|---|---|---|---|---|---|---|
| application alone | 14.0 |  | 0.0 | 6000 | 1.2; 5.4 | 8 | 0 |
| load | 533.0 | 534; 534; 534 (member-3) | 33.4 | 5689 | 3.0; 1050.1 | 85 | 0 |
| comparison | 258.4 |  | 7.5 | 4884 | 1004.4; 1069.0 | 73 | 0 |

| MB/s in each tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| load | 3685 | 3703 | 3746 | 3730 | 2715 | 3329 | 3064 | 3462 | 1601 | 1759 |

| Phase | Process | Leads | Busy cores; threads that wait for one | Machine's idle; stolen cores | Disk read; written, MB/s; busy | All read; write calls, MB/s | Machine's link in; out, MB/s | In a log sync | Compactions | Peak sorted runs; waits for them, s | Peak data; memory, GB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| application alone | source | 100% | 5.0; 0.3 | 6.0; 0.2 | 0; 0; 0% | 23; 21 | 26; 26 | 1% | 0.0 | 1; 0 | 0.0; 2.3 |
| load | source | 100% | 7.0; 3.4 | 2.1; 1.0 | 0; 0; 0% | 30; 3026 | 3136; 3136 | 0% | 0.2 | 8; 0 | 0.1; 3.8 |
| load | member-1 | 41% | 4.9; 1.9 | 5.9; 1.4 | 0; 65; 23% | 1754; 101 | 3136; 3136 | 2% | 1.5 | 61; 0 | 22.8; 3.8 |
| load | member-2 | 0% | 1.4; 0.9 | 5.9; 1.4 | 0; 0; 0% | 173; 72 | 3136; 3136 | 0% | 1.1 | 61; 0 | 22.8; 3.7 |
| load | member-3 | 59% | 5.1; 5.0 | 5.9; 1.4 | 0; 0; 0% | 1642; 102 | 3136; 3136 | 0% | 2.3 | 61; 0 | 22.8; 3.8 |
| comparison | source | 100% | 4.5; 6.2 | 1.7; 1.8 | 0; 0; 0% | 27; 82 | 130; 130 | 0% | 0.4 | 8; 0 | 0.1; 3.7 |
| comparison | member-1 | 0% | 4.1; 10.2 | 1.7; 1.9 | 0; 37; 42% | 66; 36 | 130; 130 | 12% | 5.8 | 45; 0 | 23.0; 3.7 |
| comparison | member-2 | 0% | 3.9; 10.1 | 1.7; 1.9 | 0; 0; 0% | 93; 29 | 130; 130 | 0% | 4.6 | 48; 0 | 23.0; 3.6 |
| comparison | member-3 | 100% | 4.4; 9.4 | 1.7; 1.9 | 0; 0; 0% | 161; 45 | 130; 130 | 0% | 6.0 | 56; 0 | 23.0; 3.6 |

In the comparison, each node also ran five or six compactions of the indexes, with 45 to 56 sorted runs and a debt of 28 GB. The stream's lookups took 150 µs for each transaction.
