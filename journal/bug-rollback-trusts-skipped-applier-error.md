# A rollback trusted a transaction that an administrator had skipped

Scripts: `rollback_trusts_skipped_applier_error` (K15), from independent models' tests.

**Cause.** Only an error that a leader had read caused a comparison, and `START REPLICA` clears the error.

**Fix.** The record has the thread of the applier. Any change of it that the leader did not cause makes every table pending. A search of the source's binlog for empty transactions was rejected: it reads all of it, and needs `log_replica_updates`.

**Test.** The script.

**Cost.** A manual restart of the applier, or a leader change while the leader restarts it, costs a comparison. Not detected: a GTID that is committed in advance beside a running applier, and any restart without `performance_schema`.
