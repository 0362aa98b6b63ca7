# A new leader's caches

## Problem

Locking reads run only on the leader, and followers apply without reading. With data beyond memory, a new leader therefore read its working set from the disk while clients waited.
With 60,000 rows, 3,000 reads/s and 1,500 tx/s offered, it served 409 tx/s in its first 10 s, and needed 16 s for the full rate. That time grows with the working set.

## Options

| Option | Verdict |
|---|---|
| Send the keys that enter the leader's row cache | Not built. The row cache is a sixth of the storage's memory, and held a third of that working set. The hottest rows enter it only once, so a restarted follower would never learn them. |
| Page through the row cache's keys | Not built, for the first of those reasons. |
| Cache the rows that a follower applies | Not built. It misses rows that are only read, and the leader reads a row before it writes it. |
| Repeat a sample of the leader's reads | Chosen. It fills the row cache, the block cache and the page cache alike, in the order of use. |

Repeating every read would double the disk reads of a workload that no cache holds, for nothing. So a trace carries the leader's count of page cache misses, and a follower hurries only while it has more of them.
Otherwise it repeats 2,048 reads every 2 s. Between traces, a read on the leader costs one atomic load. A follower has one read in flight, and at most 4,000 a second from the disk.

## Result

The same scenario, on a loaded host, with the leader killed after 16 s of traffic: 1,493 tx/s in the first 10 s, and 1,315 in the first second.
A planned transfer on an overloaded host gave 786 tx/s in the first 10 s; it had given 323 with three times the rows.

## Limits

- A follower that has just started needs a second for each 4,000 rows, and neither an election nor a planned transfer prefers a warm one.
- Only the first 16 entries of a scan are repeated.
