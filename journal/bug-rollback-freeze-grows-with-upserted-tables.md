# A rollback's freeze grew with the number of upserted tables

**Found by** an independent model's test of the [fix of the counters](bug-mysql57-reuses-committed-id-after-rollback.md), and by a review of that code.

**Showed.** With 1,500 upserted tables, neither side accepted a write for about 10 s, or the rollback timed out. A failing `ALTER TABLE` skipped all later tables.
After a timeout, `init_replica` kept the statements, with `sql_log_bin = 0`, for any applier that started.

**Cause.** All counters were raised in the freeze, in one script that ends at its first error and that only the leader removed.

**Fix.** Over 50 lagging counters are raised before the freeze, in batches. One that lags again gets a margin of 16 times its growth, within 1/64 of its remaining range.
After a failure, the leader continues with the next table. A lock that it cannot end aborts the rollback. The script's first statement removes it from the variable.

**Tests.** `TestRollbackRaisesManyCountersBeforeItsFreeze` replaces the timed script. `TestStatementsUnderTheFenceLeaveTheApplierVariableWithoutALeader`.

**Cost.** The source may skip ids. A table that it refuses to alter in place keeps its lower counter, with a line in the log.
