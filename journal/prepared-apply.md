# Preparing entries before their apply

## Problem

A leader with 16 cores carried 1.26 times what one with 8 did, and its apply goroutine was 97% busy ([spread-traffic.md](spread-traffic.md)).

## Options

| Option | Verdict |
|---|---|
| Insert the parts of an entry as concurrent batches | Pebble can start a new memtable between two of them, so a crash could keep half an entry, also in a checkpoint. Keeping one batch needs a fork. |
| Encode rows on the leader, and log that form | It saves the followers the encoding, but the binlog must then decode each row, and the log compresses worse. Not built. |
| **Do what depends on no state while the entry awaits its commit (chosen)** | The batch stays one atomic write. |

When an entry of 2 KiB or more is appended, a goroutine decompresses it, encodes its rows, sorts the keys and drops the overwritten ones. The leader keeps the proposed bytes, and decompresses nothing.
A preparation is found by the address of the entry's bytes, so an entry that replaces another at its index cannot get the wrong one. Entries ahead of the apply take at most half the log's cache;
a backlog is prepared one batch at a time. An entry with DDL, deleted spans or files takes the general path, and one with a refused transaction is prepared again without it.

## Result

`bench --measures sustained --nodes 3 --follower-cores 4 --sustained-writes 60000 --sustained-reads 10` on tmpfs, on one host of 32 virtual cores. Three alternated runs of 5 s, without the final check. The first pair was slower throughout.

| tx/s | 8 cores | 16 cores | Ratio of medians | The apply's share of a core, at 16 |
|---|---|---|---|---|
| Before | 8,728; 14,902; 14,849 | 12,647; 18,747; 18,562 | 1.25 | 96% |
| After | 13,955; 14,879; 14,056 | 18,869; 24,189; 23,996 | 1.71 | 48% |
| With separated large cells and 1,000 writers instead of 500, on another host | 14,250; 14,526; 16,293 | 24,477; 22,744; 26,516 | 1.69 | |

On 8 cores it gains nothing, and may cost up to 5%: the rows are copied once more. Concurrent insertion was not needed, since the apply now has room for twice the rate.

**The target of 1.8 is missed.** The larger leader has 14 to 15 busy cores, and a transaction costs it 6 to 16% more processor time. Two other goroutines are now near their limit at 24,000 tx/s:
the binlog's at 93%, and the one that compresses proposals at 80%. Both compress independent blocks, so a pool would lift them. The clients had only 8 cores.

## 10,000 connections

Three nodes on one host and one disk, with 14 cores for the leader, 5 for each follower and 8 for the clients, and `--max-connections 10000`. The writers used the leader. Three runs of 8 s offered
15,000 tx/s and 45,000 reads/s, and passed the final check. All carried the reads. They committed 9,692; 13,758; 14,994 tx/s, with a commit p99 of 1,169; 149; 110 ms. The first had a gap of 1.1 s, whose cause is unknown.
