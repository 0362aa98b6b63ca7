# Bulk writes waited for a compaction that was not due

Found by an independent model's test.

After about 200 flushes that each overlapped only the previous one, every index build and large transaction hung. The backpressure counts L0 sublevels, but Pebble compacts by the depth at one key, or at 500 files.

**Fix.** The file threshold is now half of `storage.MaxReadAmplification`. There are never more sublevels than files, so a compaction is due whenever the leader or a follower waits. Measuring the depth instead was rejected, because reads do pay for each sublevel. The wait also ends with 1114 once the disk is too full for compactions.

**Cost.** L0 files that do not overlap are compacted at 100 instead of 500. Not measured.

**Test.** `TestChainOfOverlappingFilesIsCompacted`.
