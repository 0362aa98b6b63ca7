# Checking for DDL without making reads wait

## Problem

MySQL's snapshots do not cover names and definitions, so each read is checked against the binlog up to the source's GTID set at its end.
Each range query waited for that. When one binlog connection carried less than the source wrote, it fell further behind every second.
On separate machines at 6,000 tx/s, 6 of 16 readers waited there, and the load fell from 304 to 42 MB/s with idle nodes.

## Design

A read only records the set, while it still holds its metadata lock (`source.DDLCheck`). It fails at once if the binlog that has already arrived invalidates it.
The wait happens later, against the same set, so each read gets the verdict that it got before.

| Reader | Waits | After a failed check |
|---|---|---|
| Load | When its group commits | The chunk is dropped, with the later chunks of its table and of the tables that it cascades to. The others commit, and the attempt ends with the round |
| Comparison | In one background goroutine, at most 4,096 range queries behind | The range is not marked as compared, and its findings are dropped |

A statement that cannot be classified used to invalidate every read that was checked after its arrival. It now invalidates the reads whose set contains it.

Deferring alone would not help a long load. A renewed snapshot keeps its binlog connection and waits for it, so that wait would grow with each round.
If the connection is over 500 ms behind at the end of a round, the load opens a new snapshot instead. The old connection finishes its round's binlog while the new one receives the next.
The stream still gets all that the old connection has received.

## Options

| Option | Decision |
|---|---|
| Fail the whole round at the first rejected chunk | Simpler, but recurring DDL on one table would keep restarting the long copy of another |
| Compare the source's `Com_*` counters in place of the binlog | Not built. It needs no binlog, but a statement is counted when it starts, and `SHOW GLOBAL STATUS` visits every session |
| Keep a chunk out of the queue until it is confirmed | Its rows would not replicate meanwhile, and its memory would need a second bound |

## Result

One node loaded 300 MB through a relay that limits each connection to 0.4 MB/s, so a load takes three rounds or more. Single runs on a busy host:

| The source's binlog | 89daf07a | Deferred check |
|---|---|---|
| 0.2 MB/s | 62 s | 60 s |
| 0.57 MB/s | Unfinished after 150 s, at 0.3 MB/s | 71 s |

Each round's binlog still arrives on one connection, and the next round but one waits for it. So the load slows down once the source writes more than about twice what one connection carries.

`testLoadReadsAheadOfTheBinlog` and `testVerifyReadsAheadOfTheBinlog` block only the binlog connections and swap two tables. Every row must be read meanwhile, and none of the swapped rows may count.
