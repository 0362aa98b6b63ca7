# One merge for each index

## Problem

Each commit of a load added a sorted run to every secondary index. At 1.5 TB, storage held 60 to 120 runs, and compaction rewrote each index byte 2.9 times, mostly beside the comparison.
The first runs go to the lowest levels, so later ones are rewritten at each level on their way down. One index was one job on one core, and the load waited at 150 runs. See [the stall](sorted-run-stall.md).

## Options

Only the last was built.

| Option | Decision |
|---|---|
| Build each index from the stored rows after the load | It reads all rows again on every node: 100 minutes for 1.5 TB at 250 MiB/s |
| Keep all runs in level 0, and compact them once | Every iterator pays for each run, and a narrow table of 1 TB has a thousand. The job still has one core. |
| Merge through an iterator, then ingest and excise | An excision changes open snapshots, and loses the writes that arrive meanwhile |
| Runs in files outside storage | Snapshots, deltas, backups and scrubs would each have to learn about them |
| Runs as values under unused keys of the index itself (chosen) | They are replicated state like any other, and whatever drops the index drops them |

An entry starts with one of five bytes after the index's ID, so `0x70` and `0x71` are free. A run is stored as blocks of 16 KiB under its number. Runs therefore overlap nothing, and go straight to the last level.
Writing a block also costs less than writing its entries to an sstable.

- **The stream's changes are staged too,** with deletions as values. Compaction would drop a tombstone that has no entry below it, and any entry in the index's real range would put the merged files above it.
- **A step merges 32 key ranges** in parallel, with the changes of those ranges, and commits their files with its progress. The stream runs between steps. The last step adds the changes that arrived for earlier ranges.
- **A complete table is merged while the next is read,** for up to half of each round. Only the last table's merge delays the end of the load.
- **The stream seldom reads a secondary index.** A cascade or a schema change that does has it merged first. After a cascade it is not staged again, since a lookup would have to probe every run.
- **Followers compute the files** from their own state if their link is busy, as they do for [runs](load-indexes.md). A result counts only if its checksum equals the leader's.

The deferral of compactions during a load is gone. It saved 13% for runs that are now staged, and made the stream's lookups probe up to 112 runs.

## Result

`BenchmarkRowsWithRandomIndexes` loads generated rows into one node of 8 cores, on tmpfs, as fast as it can. 16 million rows with six random indexes and a scale divisor of 32 stand for 500 million. The runs alternated.

| | Load, s | Until compactions end, s | Processor time for each row, µs | Bytes rewritten for each stored one | Sorted runs after the load |
|---|---|---|---|---|---|
| Before | 9.8; 11.5 | 78.6; 87.5 | 13.7; 14.1 | 1.33; 1.31 | 49; 52 |
| Without the deferral | 14.3 | 73.8 | 14.0 | 1.46 | 46 |
| Staged | 19.8; 19.9 | 20.3; 20.5 | 6.4; 6.3 | 0.00 | 7; 5 |

So the load itself takes twice as long if the source is never the limit and there is only one table. The work ends after a quarter of the time, and the index check reads one run instead of fifty.
A small table gains nothing. 500 MB of `narrow` from MySQL, with three nodes and the source on 8 cores, took 18.8; 20.7; 18.3 s before and 15.9; 20.5; 20.6 s after, alternated.
The load ended 2.6 s later and the comparison was that much shorter. The nodes' processor time fell by 6%.

The MySQL tests of the load and of its leader changes also passed with every table staged.

## What remains

- An index that a cascade searches, a functional index, the row hashes of a table without a key, and a table that is copied again after the load still get a run from each commit. Such a load can still wait at 150 runs.
- The run of 1.5 TB kept each index twice until its merge had ended. `migrate check` allows only 18% for that, so the merged blocks are now deleted about eight times on the way. How soon Pebble frees them was not measured.
