# With slow syncs, a rollback to MySQL 8 took minutes

Found by `TestMySQLTakeoverAndRollbackUnderFaults` with 8 ms added to each sync of MySQL: seed 1 reached its limit of 6 minutes.

**Cause.** A relaxed source still syncs its redo log for each group of commits, and four workers make small groups.

**Fix.** It gets 32 workers. That run then passed in 248 s. In two alternating runs on a busy host, a backlog of inserts drained at 740 and 785 tx/s instead of 142 and 148; without the added delay, at 1,993 and 1,821 instead of 628 and 909.

**Test.** `TestLaggingSourceIsRelaxedUntilRollbackOrFinish`.

**Cost.** More threads on a source that lags. One that the operator has limited to one worker keeps that.
