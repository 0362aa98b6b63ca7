# A replay computed zero dates differently

Found by an independent model's test (`replay_computes_zero_dates_differently.py`).

**Symptom.** A new stored column was NULL on the cluster and zero after a replay.

**Cause.** The logged sql_mode omits NO_ZERO_DATE, so that MySQL can copy tables with zero dates.

**Fix.** The statement evaluates stored expressions in both modes, and fails with 1292 where they differ.

**Siblings and limits.** Logging the true mode would stop a replica at any zero date in the table.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "session settings of schema changes").

**Cost.** Such expressions are evaluated twice.
