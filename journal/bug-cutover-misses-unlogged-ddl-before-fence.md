# The cutover misses unlogged DDL that ends before the fence

**Found by** a review of the cutover, and reproduced by an independent model's test.

**Symptom.** An `ALTER TABLE` with `sql_log_bin=0` ended while the fence waited for it. The cutover succeeded without the column.

**Cause.** The definitions were compared only before the fence.

**Fix.** Before that comparison, the leader reads the source's start time, its counters of DDL statements and its process list. It reads them again under the fence.
The freeze repeats the comparison unless they are equal and no DDL was running. A new leader has no earlier reading, and so repeats it too.

**Rejected.** Subtracting the streamed DDL from the counters: temporary tables and failed statements are counted and not logged, and one logged statement could hide an unlogged one.

**Cost.** Two round trips in the freeze. After any DDL, also on a temporary table, the freeze grows by the comparison of all definitions.

**Test.** `cutover_misses_unlogged_ddl_before_fence.py`.
