# A transaction on the source outlived a cutover and a rollback

Found by an independent model's test.

**Symptom.** A client locked a row on the source and read a balance. After the cutover, another took that lock on the cluster and added 50. After the rollback, the first committed, and the 50 were gone.

**Cause.** `super_read_only` refuses a commit only while it is on. Nothing ended such a transaction unless it blocked the applier.

**Fix.** Before its freeze, a rollback ends each session of the source that holds an InnoDB lock or a named lock. It is refused if the account may not. MySQL grants no exclusive row lock under the fence, so none can appear afterward. A plain snapshot stays.

**What failed.** MySQL 5.7.20 returns no rows for `IN (SELECT ... FROM INNODB_TRX)`, so the leader joins the lists itself. A tester then found two gaps: a waiter got the named lock of the ended session, and a source without `performance_schema` showed no holder. The check now runs again in the freeze, and falls back to `INNODB_TRX` (`TestRollbackEndsANamedLockThatIsTakenAfterItsChecks`, `TestRollbackEndsLockHoldersWithoutThePerformanceSchema`).

**Named locks** that a source does not show are covered in [named-locks-at-a-switch.md](named-locks-at-a-switch.md).

**Test.** `TestRollbackEndsSourceSessionsWhoseLocksTheClusterIgnored`. **Cost.** Two queries before the freeze and two in it, and 120 ms on MySQL 5.7.
