# Dividing a table among connections

## Problem

A fragmented table with a composite case-insensitive key loaded at a quarter of a plain scan's rate, with nothing saturated.
Each split skipped a range query's worth of rows with `OFFSET`, so those pages were read twice, and serially. The middle of two keys came from their bytes, so two spellings of one value defeated it. Dates and decimals had no middle at all.

## Design

`estimateMiddle` interpolates the first key part that differs under its collation. The source supplies the next existing key, and `EXPLAIN` estimates the rows on both sides. The bisection continues until neither side has four times the rows of the other.
Bounds never affect the result. If a range that was estimated to fit one query does not, later estimates of its table count double. Stale statistics therefore cannot keep a table on one connection.

The benchmark's `fragmented`, 600 MB with a buffer pool of 72 MB, loaded from an idle source into one node. The runs alternated on four cores of a host with a load average of 120 to 260, so only the ratios mean anything.

| | Load, s | Source's CPU, s |
|---|---|---|
| Before | 82; 77; 46 | 20.9; 17.1; 14.1 |
| After, with the changes of [load-compaction.md](load-compaction.md) | 23; 26; 24 | 10.4; 9.8; 10.8 |

A plain `SELECT *` took 7.2 CPU-seconds earlier that day. On an idle machine the old splitting reached about 110 MB/s, near the limit of a busy source's four cores, so expect less gain there.

## What failed

- With `FORCE INDEX`, MySQL 8.4 skips the index dives even in `EXPLAIN`, and reports one row for each interval. The guess that `ORDER BY` restores them was wrong. `USE INDEX` does. The doubling hid this from the first test, which now requires that the first range is split.
- MySQL sorts a whole range of a key with a descending part to return its last row. Each split did that before too: 1.8 million rows were examined for a table of 200,000. Such a key now uses the range's upper bound, and skips rows if no value lies before that.

## Keys whose ranges MySQL does not seek

With the key `(tenant, kind ENUM, id)` and 400,000 rows of one tenant, the source had examined 420 million rows after 90 s. MySQL derives no index range from an inequality on an ENUM or SET, so each query scanned its tenant.
A test now counts the examined rows for 21 kinds of keys on MySQL 8.4 and 5.7, and found two more cases.

| Case | Fix |
|---|---|
| An inequality on an ENUM | The query also lists the numbers that satisfy it |
| Before 8.0.30 each query reads one index range. With an equality on an ENUM, a TIME or text of another collation than the connection's, MySQL sorted that whole range for each query | `IN (v, v)` for an ENUM, and `>= v AND <= v` for the others |
| The index covers the query, and the list has more labels than the table has distinct prefixes. MySQL then scans the whole index | One query for each label |

- **Wrong guess:** that `eq_range_index_dive_limit = 0` corrects the estimates of the last case. `FORCE INDEX` skips the dives anyway.
- **Wrong guess:** that YEAR and BIT have no ranges either. They do. Tables that start with them, or have a BIT or SET, still count as without ranges, because their stored progress would change its meaning. They are read once, in linear time.
- **Left:** over 4,096 labels, or over 256 where each needs a query, get the plain inequality. A Transload source derives no range from an ENUM that equals a number, so it still scans the prefix.

A digest that exceeded its 1.5 s was dropped, and the same rows were then sent. It is now repeated twice, each time for an eighth of the rows, and the later ranges keep that size.

## Tables without ranges

Their parts are read at once inside `RangeQuery.Read`, under one snapshot, so no stored record or caller changed. The gain was not timed.

| Table | Parts |
|---|---|
| Partitioned | The partitions that the source lists. A change of them after the snapshot invalidates the read |
| The key starts with an ENUM or YEAR | One equality for each value between the snapshot's smallest and largest. Not with a zero value, which MySQL may convert before the lookup |
| Only a later key part is a prefix, FLOAT, BIT or SET | Intervals of the first part |
| No key and no partitions | Not split: a secondary index costs the source 3.7 times a scan ([keyless-load.md](keyless-load.md)) |
| The key starts with a prefix, FLOAT, BIT or SET | Not built |

## Tests

`testSkewedKeysAreSplitWithoutScans` counts the rows that the source examines. `testUnorderedTablesAreReadInSlices` compares a sliced load with a verification on one connection. `mysql57_slices_have_every_row.py` covers MySQL 5.7.
