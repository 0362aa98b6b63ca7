# A dropped table stayed on a nearly full follower

**Found by** a run of CI, in which `follower_snapshot_pins_full_disk.py` failed. `96ea947` has it too.

**Showed.** Inserts still got error 1114, 35 s after the only large table was dropped. With 24 copies of the script on four cores, 18 failed.

**Cause.** An idle transaction's snapshot kept the rows, so their compaction had to write them again, and was abandoned for lack of space. Such a transaction ends when the obsolete data is large.
But Pebble estimates that size only from the levels below a deletion, and here the rows were in level 0 beside it. The estimate stayed 0.

**Fix.** A key range with deletions that `ReclaimSpace` cannot compact counts as obsolete data.

**Weighed.** Reading the range deletions gives a closer figure, but needs a scan, and misses deleted single rows.

**Test.** `TestSnapshotThatPreventsACompactionCountsAsObsoleteData`. The script is back in `test/repro/full_disk`, unchanged.

**Cost.** The range can include live rows. So a node that has no space to compact deletions ends its transactions older than 10 s, even if they pin little.
