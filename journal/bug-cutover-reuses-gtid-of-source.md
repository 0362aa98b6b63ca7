# The cluster gave a write a GTID that the source already had

**Found by** an independent model's test of the fix of K15 (`cutover_reuses_gtid_of_source.py`).

**Showed.** Before a cutover, an administrator committed a later GTID of the cluster on the source. The old source then skipped the write that got it, and the rollback succeeded without that write.

**Cause.** The cluster numbers its transactions by a count of its own, whatever the stream has applied under its UUID.

**Fix.** A cutover first commits empty transactions up to that number, and is aborted if another such GTID arrives before the fence.
Only comparing the tables at the rollback was rejected: one GTID would still name two transactions for the source's replicas.

**Test.** The script. **Cost.** Beyond 100,000 numbers, the cutover needs `--no-reverse-stream`. A promotion skips no number, but has no rollback either.
