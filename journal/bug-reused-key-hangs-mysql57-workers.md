# Reused unique keys hung the workers of MySQL 5.7

**Found by** a run of CI, in which `TestWorkersThatDeadlockOnReusedKeysAreReducedToOne/5.7` failed. It had passed in about 30 runs.

**Showed.** The leader reduced the old source's workers, and its `STOP SLAVE SQL_THREAD` never returned. The rollback timed out.

**Cause.** InnoDB checks a reused unique key under gap locks, which the binlog's dependencies omitted. A later transaction then holds such a lock while it waits for its turn to commit, and an earlier one waits for the lock.
MySQL 5.7.20 can miss that deadlock. With that test's workload, 32 ordered workers and repeated stops, 10 of 20 servers hung within 40 s. `KILL` of the workers freed seven; three stayed hung. `96ea947` has the same settings and dependencies.

**Fix.** A transaction that frees a unique key and takes it again, as `REPLACE` does, depends on all earlier ones. The rule starts with entry version 11, so that all members write the same bytes.
None of 12 servers then hung, and each applied all 6,000 transactions within 15 s. Before, they applied about 500 in 40 s.

**Weighed.** Without workers for tables with a unique key, most rollbacks to a lagging 5.7 would be slow. The tracker's hash slots fill up, so they cannot show a reuse across transactions.

**Second fix.** A review found two gaps in that rule. A key that one transaction frees and another takes has the same locks, and a later transaction could still run beside the one that reuses a key.
With alternating deletes and inserts of 16 keys, one of two rollbacks hung until its timeout. No dependency on keys can be exact, since the replica's purge decides which entries are still delete-marked.
While the old source is MySQL 5.7, all transactions that change entries of one unique secondary index therefore conflict. MySQL 8 detects the deadlock and retries, so it keeps the first rule and the reduction of its workers,
which `TestLaggingSourceIsRelaxedUntilItIsUnfenced` covers.

**Tests.** `replace_deadlocks_replica_workers.py` and `reused_key_hangs_mysql57_workers.py`.

**Cost.** A replica applies a transaction that reuses a key alone. An old source of 5.7 applies the inserts and deletes of one table with a unique secondary key one at a time, so a rollback under heavy writes takes longer.
