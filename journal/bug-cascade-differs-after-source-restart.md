# The stream ran cascades that a restarted source had skipped

Found by a tester's history checker.

**Cause.** If sessions open a parent and its child concurrently for the first time, MySQL 8.4.2 can skip a cascade. Only a foreign key's very first cascade had the child compared, so the cutover lost those orphans.

**Fix.** The record of a first cascade now includes the start time of the source's process. After each start, the source is asked for an orphan at the first 16 cascades of each foreign key, and the child is compared again.

**What failed.** One query for each cascade delayed a tester's `DELETE` with 60 foreign keys by 21 s over a 20 ms link. The conditions of a transaction now share a query, which `test/repro/regression/orphan_queries_stall_stream.py` checks. If that fails, each is evaluated alone, since one dropped table otherwise hid the orphans of the others (`batched_orphan_query_hides_skipped_cascade.py`, now part of `TestDetachedCascadeRefusesTheCutover`). The delay (`orphan_queries_stall_stream.py`) has no test, because it shows only as time.

**Remaining.** A skipped cascade that leaves no orphan, as with `REPLACE`, is [found only by that comparison](bug-parent-renamed-on-cluster-loses-children-after-rollback.md).

**Test.** `TestCascadesAreCheckedAgainAfterSourceRestart`. **Cost.** Up to 16 queries, and one scan of the child, for each foreign key after each restart.
