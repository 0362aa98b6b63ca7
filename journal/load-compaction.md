# The nodes' work for narrow rows

The deferral of compactions below has since given way to [one merge for each index](single-index-merge.md).

## Problem

In a profile of 7.7 million rows with three random indexes, the leader spent 28% in compaction, 23% merging runs and writing their files, and 8% on Bloom filters, partly within those. Eight commits were enough to start a compaction of every index.

## Changes

All figures come from four cores of an overloaded host, so they are processor times.

| Change | Gain alone |
|---|---|
| The merge compares 8-byte abbreviations, and exchanges nodes without a branch | Its loser tree took 8.1 s instead of 19.2 for 80 million entries, in one profile each |
| Files of secondary indexes have no Bloom filter, because entries are found by prefix | 57 to 68 ns of about 320 for each entry, and 1.3 bytes |
| Small groups of keys are sorted by insertion | 7.4 s instead of 8.1 in those profiles, which is within the noise |
| Compactions wait for 48 sorted runs during the first load | In the scale model below, 236 s instead of 272, and 0.94 rewritten bytes for each stored byte instead of 1.19; single runs. It also moves one merge to the time after the load |
| Small groups have smaller merge ranges; the read limit grows fast until the application first slows | Not timed |
| A load waits at 150 sorted runs, so that the stream's files do not wait at 200 | None for the load |

Together, one node's processor time until 600 MB of `narrow` were published fell from 52.9, 48.7 and 50.4 s to 43.7, 43.2 and 43.3 s, in alternated runs. That excludes the compaction afterward in both.

Until the load ends, reads of other databases and the stream's index lookups may meet 48 runs instead of about 8.

## What failed

- **Equal file bounds for all runs of an index.** The guess was that misaligned files make each compaction span the whole index. Choosing the shortest separator between quantiles aligned them. In the scale model, with a divisor of 512 and 20 million rows, the load took 238 processor-seconds with it and 236 without. The commit "Remove the alignment of index files" took it out again.
- **Pebble's row-oriented table format** writes an entry in 158 to 237 ns instead of 237 to 286. Its footer has no checksum, so it was not used.
- Without Snappy, an entry takes about 50 ns less and 15 to 34% more space. MinLZ is 15 to 33 ns faster, and does not compress hex digits.

## What remains

The time for each row still grows with the data. With a divisor of 256, a row of `BenchmarkRowsWithRandomIndexes` took 4.1 µs of processor time at 3 million rows and 4.8 at 30 million, before these changes.
At 40 million it took 6.6 µs before and 7.5 after, in single runs under different host loads. Compaction was half of both, and the second ended with 188 sorted runs. That was not explained. Flat growth needs tiered merges, or a base level that grows with the load.
