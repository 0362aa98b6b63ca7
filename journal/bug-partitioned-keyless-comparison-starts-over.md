# The comparison of a partitioned table without a key starts over

**Found by** a review of the comparison, and shown by `partitioned_keyless_comparison_starts_over.py`.

## Problem

Such a table was one multiset under one snapshot. Index DDL or a leader change restarted its comparison, and large log tables often have this form.

## Options

| Option | Outcome |
|---|---|
| Save the equal prefix, as without partitions | [Reverted](comparison-in-rounds.md): an insert into an earlier partition shifts the skipped rows. The load also interleaves the partitions, so a large table has no equal prefix |
| Classes of row hashes | Not built. Each costs the source a whole scan |
| Read the cluster's rows through the partition index | Not built. That is one lookup for each row, and `HASH` has no such range |
| **A row count and a sum of row hashes for each partition** | Kept |

A row's values determine its partition. A later transaction therefore changes the same partitions on both sides, and an equal partition stays equal.
The source reads only the unfinished partitions. The cluster sums all partitions in one parallel scan, so that scan must fit between two interruptions.

The partitions must have the same names on both sides. Any mismatch, and any row whose partition cannot be computed, leads to the comparison of the whole table.
Only that reports differences. A fault in the partitioning expression thus costs a second pass, and cannot cause a false report.

The saved progress has one more JSON field. An earlier release ignores it, and starts that table over.

## Finding a row's partition

The existing expression tested each partition in turn. `RANGE` now uses a binary search, and `HASH` its function. `LIST` still compares each value, so it is limited to 100.
The cluster cannot compute `KEY`. Those tables start over as before, and so does one that is hashed for a slow link. The speed was not measured.

## Tests

`TestPartitionsWithoutAKeyAreComparedInOnePass` counts MySQL's reads for six kinds of partitioning. `TestComparisonOfPartitionsWithoutAKeyResumes` restarts the node
after inserts of duplicates and moves between partitions, with and without a difference.
