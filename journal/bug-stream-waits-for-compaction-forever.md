# The stream waited for a compaction that was not due

Found by an independent model's test.

A streamed CREATE INDEX stopped the stream for good. See [the shared cause](bug-bulk-write-waits-for-compaction-forever.md).

**Test.** `TestChainOfOverlappingFilesIsCompacted`.
