# Large entries and files on slow links

Three faults let one slow link stop or slow a healthy majority. Each was measured on real processes behind a relay that limits the rate, on four cores of a machine with a load average of about 50. Figures are from one run unless several are given.

| Case | Limit | Before | After |
|---|---|---|---|
| Leader killed after a 24 MB entry; one of three nodes behind 100 Mbit/s | 1.9 s and 24 MB | No write within 24 s, and 283 MB by then | 2.8 s and 24 MB |
| A 26 MB entry at 20 Mbit/s | 10.4 s | Error 1213 after 9 s | Committed after 13.5 s |
| `CREATE INDEX` with one of five nodes at 5 Mbit/s | As without that node, 1.2 to 2.2 s | 8.1 to 9.2 s | 4.4 s, then 0.4 to 0.7 s |

## Repeated probes

Raft repeats a probing append, with its entries, at each heartbeat response. The link queued every copy, so a transfer of T seconds cost T²/50 ms.

Dropping a copy while the first is queued does not suffice: the first may be in a socket buffer, or waiting for the follower's disk. Remembering what was sent would need a rule for every way to lose it. Probes are now empty instead, which needs no such rule. That costs one round trip after a reconnection. The first entry of a term has no data and stays in its probe, so an election costs nothing more.

## Progress

The leader stepped down after 8 s without an applied entry, although bytes were moving. The bytes that the leader has written would miss the megabytes in buffers on the path. So each follower reports whether it is in the middle of a large frame.

Only the next entry to commit counts. A follower that needs minutes to catch up would otherwise keep clients waiting that long, without an error.

## Small writes behind a large entry

With the progress check fixed, the 26 MB entry committed, but every small write waited 13.3 s for it. The log is one sequence, so splitting an entry into frames cannot help. The data must travel before the entry is ordered, as bulk files do. A client transaction now commits as files above 4 MiB, instead of only above 63 MiB or a 64th of the memory. The wait is then at most 1.7 s at 20 Mbit/s.

| Transaction | As an entry: duration, CPU, longest gap | As files |
|---|---|---|
| 26 MB at 20 Mbit/s, one run | 13.5 s; gap 13.3 s | 22.0 s; gap 0.1 s |
| 5 MB on loopback | 122 to 140 ms; 438 to 472 ms; 67 to 80 ms | 185 to 246 ms; 353 to 446 ms; 63 to 105 ms |
| 10 MB | 180 to 258 ms; 565 to 843 ms; 92 to 189 ms | 228 to 293 ms; 480 to 654 ms; 48 to 89 ms |
| 25 MB | 573 to 844 ms; 1.9 to 2.9 s; 234 to 576 ms | 601 to 790 ms; 1.3 to 1.7 s; 87 to 155 ms |

The loopback rows are ranges of three alternating runs of `INSERT ... SELECT`, with 1 KB rows and one secondary index. The CPU time is that of all three nodes.

Files carry the rows twice, for the tables and for the binlog, and need a flush. So the large transaction itself is slower. A limit of 1 MiB was not tried, since that fixed cost already shows at 5 MB. The migration's stream keeps its own limits.

## Slow relay

The leader chose a relay by its count of transfers in progress, and an idle slow follower has none.

| Option | Verdict |
|---|---|
| Choose by measured rates | The first file after a link has degraded still takes the whole time. |
| A reader falls back to the leader below some rate | If the leader's own link is the limit, that multiplies its traffic by four. |
| The leader replaces the relay after a timeout, and downloads restart | A false alarm loses all progress, and the first file on uniformly slow links always is one. |
| The same, and downloads continue at their offsets | Chosen. A false alarm costs one connection for each follower and the data in transit. |

A replaced relay is avoided for a minute. That alone could put a whole load on one relay after a brief stall of all disks. So a member may relay again as soon as it is in a file's first quorum. A follower that is slow only in sending therefore still delays the files that it is given, each by one timeout.

A member of release 637b8e9 ignores the offset, and the reader then skips those bytes. It also ignores a change of its sources, so it is as slow as before.

## Tests

`slow_link_test.go` has one test for each cause in the consensus package. `TestTransactionOfMegabytesInMemoryCommitsAsFiles` covers the limit.
