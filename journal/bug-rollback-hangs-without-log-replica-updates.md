# A comparison hung without `log_replica_updates`

**Found by** an independent model's test.

**Symptom.** Every rollback after an `ALTER TABLE` timed out.

**Cause.** The comparison watched the source's binlog for DDL, and waited for transactions that it never logged.

**Fix.** For such a source it ignores the cluster's GTIDs, and detects their DDL in the cluster's catalog.

**Test.** `test/repro/regression/rollback_hangs_without_log_replica_updates.py`.

**Cost.** None.
