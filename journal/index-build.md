# Online index builds and rewrites

## Problem

Ingested sstables are newer than every earlier write, so a backfill would bring back the entries that
writers deleted while it ran. The stream also needs the change and its GTID in one entry.

## Options

1. A "building" state that apply maintains, with a log of changes to replay. Not built: every reader of
   the catalog must filter such indexes, and it does not serve rewrites.
2. Chosen: fill reserved index IDs that no table names. The leader records the primary keys written
   meanwhile. A catch-up round replaces, for each key, the entries derived from the previous view with
   those from a newer view. A rewritten table is just one more set of entries, so type and primary key
   changes are online too. The key set lived in the leader's memory, until a [change log](resumable-schema-changes.md) replaced it.

The subtle case: a view may hold changes whose keys were recorded after the set was taken. A round that
skips them leaves entries that the next round cannot derive. So a round visits both sets. With that line
removed, `TestOnlineChangesKeepConcurrentWrites` fails. Removing the duplicate check of a round, or the
release of abandoned IDs, fails a test too. Removing the check that a repeated plan still fits its work
failed none, so a case was added.

Under the race detector that test did not end in 150 s. Two changes together brought it to 56 s; they were
not timed apart. The duplicate check had used an unbounded seek, which steps over all entries that the round
has just deleted, and 16 rounds ran even when they did not shrink. Rounds now stop unless they shrink by a quarter.

The sorter keeps the last value of a key, which would have dropped duplicates of a new primary key
silently. Keys of unique indexes therefore carry the old key while they are sorted.

## Speed

2 million sysbench rows, three alternating rounds, load average 45 to 87 on 32 cores, seconds:

| Index | One merge | Parallel range merges | MySQL 8.4.2, 8 threads |
|---|---|---|---|
| INT | 1.73, 2.09, 1.70 | 0.78, 0.89, 1.47 | 4.06, 3.72, 5.40 |
| CHAR(120) | 4.63, 4.82, 4.65 | 1.89, 2.83, 1.94 | 11.39, 8.57, 10.28 |

Transload ran in one process without a synced log; MySQL was a durable server, and the machine was noisy.

The first profile had 30 CPU-seconds for six builds, 11 of them in the one goroutine that merged. Merging
ranges between sampled keys gained about 2x. A splitter is a unique prefix, so duplicates meet in one range.
At about 5 CPU-seconds per build, 8 workers bound the mean at 0.6 s; we are within about 2.5x of that under
load. What remains is mostly Pebble's iterator and sstable writer, which each entry passes twice.

Not done: DROP PARTITION rewrites the whole table, although tombstones for the dropped rows would do.
