# A comparison whose cost does not grow with its age

## The problem

A comparison held one snapshot. To split a table's last range it asked the source for the last key, and that query skipped every row appended since the snapshot. One comparison of 4 GB took 148 s in place of 27 s. The source also kept its undo log throughout, and sent its binlog twice.

Rounds alone would have been quadratic: the sums that check an index belong to one view, so each new snapshot scanned all compared rows again.

## The changes

| Change | Reason |
|---|---|
| A new snapshot every 20 s | A read skips at most 20 s of appended rows, wherever they are. Comparing the last range first helps only with one point of insertion. Definitions are compared again only if the catalog has changed. |
| Bounds come from the cluster's copy | The source runs no query for them. Bisecting storage keys works for every key type. |
| Indexes are checked apart from the rows | The check needs no source. A follower runs it under a random ID, which the saved progress keeps, so the next leader collects the same result. A scan hands half of its remainder to any idle worker. |
| A snapshot sees DDL through the stream's connection | The binlog is sent once. If the stream is silent or behind for 2 s, the snapshot opens its own connection, so a stalled stream cannot stall the comparison. |

## Results

One table had rows of 1 KB and the key `(tenant, id)`, and about 1,000 rows/s were appended at four points. A held `migrate verify` ran at 20 KB/s, and the figures cover its remainder. They are the source's CPU-seconds for each GB, with the traffic's own.

| | One snapshot (before 5b63134c) | Rounds |
|---|---|---|
| Not held, 0.3 GB, alternated | 19.6, 19.7, 20.8 | 11.8, 12.2, 14.2 |
| Held for 10 minutes, 0.7 GB, beside tests on the same cores | 30.9 | 25.7 |
| Held for 6 minutes, 0.4 GB | | 15.2 |
| Not held, directly after that run, 0.55 GB | | 13.1, 13.0 |

The host was overloaded throughout. The run of 10 minutes has no control under the same conditions, and the old comparison lost its snapshot twice in it, so it shows neither growth nor its absence. The run of 6 minutes cost 17% more than its control. The source had one binlog connection during it.

On `freight` at 100 tx/s, a `migrate verify` made the source send 16 MB for each GB in place of 37 (one run). In [the runs of the one-pass check](one-pass-check.md#results) it cost the source 1.09 to 1.16 plain SELECTs, against 1.13 to 1.38.

## Costs and limits

- A follower reads the rows that the leader also reads. A `migrate verify` of `narrow` took 90 to 130 CPU-seconds for each GB on all nodes, against 49 to 75, and 6.0 to 10.1 s against 4.7 to 7.8 s. It now starts sooner after the load, so more of the load's compaction may fall into those figures.
- The checkpoint of an index check is one table. A range of rows has entries all over an index, so a partial sum is valid only in its view. A follower that fails loses its tables' work. A leader that fails loses none, unless it runs the check itself.
- A table that one connection reads still holds one snapshot until it ends.

## What failed

- Checking a small table's indexes in the first round let a resumed comparison trust an old result. `VerifyContinuesFromSavedProgress` caught that. They are now checked after the table's last range.
- Saving the equal prefix of a partitioned table without a key makes `test/repro/open/progress/partitioned_keyless_comparison_starts_over.py` pass. It was reverted: an insert into an earlier partition shifts the skipped rows, and duplicates could then hide a difference.

## Tests

`TestComparisonInRounds`, `TestSplitScansSumEachEntryOnce`, `TestIndexCheckOutlastsTheLeader` and `TestIndexCheckMovesFromAKilledFollower`.
