# A rollback lost MEMORY rows after a restart of the old source

**Found by** an independent model's test.

**Symptom.** The rollback succeeded without acknowledged rows of a MEMORY table.

**Cause.** Only the restart of a relaxed source caused a comparison.

**Fix.** Any restart does; see [bug-rollback-ignores-failed-applier.md](bug-rollback-ignores-failed-applier.md). By itself that refused the rollback, which an independent model's review judged a weaker promise.
So the cluster now logs each MEMORY table again, as one transaction with a `TRUNCATE` and its rows. The stream is the only route that passes the fence and fires no trigger.

- The backlog may update lost rows, so the applier is `IDEMPOTENT` until it has the refill. All tables are compared afterward.
- MySQL logs its own `TRUNCATE` when it first opens such a table. The cluster would apply that after the rollback, so it records those GTIDs and skips them.
- MySQL 5.7.20 gives that statement the applier's GTID, and logs the rows without one. No stream can pass them, so the leader starts a new binlog file.

**Wrong at first.** A table whose engine came from `default_storage_engine` got its `TRUNCATE` without its rows. The comparison refused that rollback.

**Not covered.** While a member runs an earlier release, there is no refill, and the rollback is refused. A MyISAM table that a crash has damaged is refused too.

**Test.** `TestRollbackRefillsMemoryTablesAfterARestart`.

**Cost.** The table's writers wait while it is read. Other readers of the cluster's binlog see the `TRUNCATE` and the inserts. A restart during the freeze aborts that attempt.
