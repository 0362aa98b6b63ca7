# A slow follower stalled a table at the end of each DDL statement

**Found by** an independent model's test. It was a regression of [the fix for later readers](bug-ddl-passes-later-reader.md). With 0.4 s of delay on the links of a follower without clients, an instant `ALTER` stopped the table's reads and writes on the other nodes for about 0.8 s.

**Cause.** DDL polled every node for readers while it held the table's locks and read keys.

**Fix.** DDL marks the nodes before it takes any lock. A marked node asks the leader before a transaction's first read, and the leader notes which member asked (`txn/read_watch.go`).
Under its locks, DDL polls only the members that had a reader, have asked since, or did not answer. In the same script, the longest latencies were 0.01 s for reads and 0.08 s for writes.

**Restored.** The marks of DDL now apply only to reads that keep their lock, so a read under autocommit never waits for DDL, as at `96ea947` (TXN-13, DDL-2).
A transaction's first read must still wait for the commit: otherwise DDL passes it, or never ends under load.

**Sibling.** `blockReads` skipped a read key that other DDL held. When that statement gave up, nothing blocked reads any more. It now takes a second key that such statements can share.

**Remaining.** A slow follower whose own transactions read the table is still polled under the locks. So is every follower after a wait of over 2 s for the table's writers.

**Tests.** `TestDDLPollsAgainOnlyMembersThatMayHaveReaders`, `TestOnlyRetainedReadsWaitForCommitOfDDL` and `TestDDLBlocksReadsAfterOtherDDLGivesUp` replace the script, which measured time.

**Cost.** None without readers, since the earlier poll replaces the later one. With readers, one more poll in each attempt.
