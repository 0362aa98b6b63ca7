# The old source acknowledged writes during the leader's maintenance

Found by a model's review of three earlier fixes.

**Symptom.** After the cutover, the old source acknowledged 21 writes of `root` during the repair of a MyISAM table. The cluster lacked them.

**Cause.** `super_read_only` refuses the leader's own statements too. The leader turned it off to repair a table, to make a new database read-only, and to disable the events of a cutover by 443ddc7. A crash then left it off.

**Fix.** A replication applier is exempt from `super_read_only`, and executes `init_replica` when it starts. The leader puts its statements there, and starts the applier of a channel without a source. The value also holds the source's own one, so each later control session can wait for the statements and restore it. Outside a cutover's freeze, only an abort or rollback now turns the fence off.

MySQL 5.7.20, 8.0.21 and 8.4 report no error of such a statement, so the callers check the result. The applier has every privilege, so the leader reads the account's grants, and disables only events that a rollback can enable again.

| Rejected | Why |
|---|---|
| Waiting until the source has refused no write for 2 s (the earlier guard) | A client that reads `@@super_read_only`, or writes rarely, causes no refusal. |
| `FLUSH TABLES WITH READ LOCK` meanwhile | It blocks the leader's statement too, and ends with the leader's connection. |
| The statements in the cluster's binlog | They would reach other replicas, and not an applier that has stopped. |

**Test.** `TestRepairOfTheOldSourceAdmitsNoPrivilegedWrite` and `TestFenceOfANewDatabaseAdmitsNoPrivilegedWrite`, which fail without the fix, and `TestInterruptedMaintenanceIsUndone`.

**Cost.** Disabling those events needs `REPLICATION_SLAVE_ADMIN` and `RELOAD` also without a reverse stream. Without them the leader logs a warning.
