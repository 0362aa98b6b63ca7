# Reused unique keys hung the workers of MySQL 5.7

**Found by** a run of CI, in which `TestWorkersThatDeadlockOnReusedKeysAreReducedToOne/5.7` failed. It had passed in about 30 runs.

**Showed.** The leader reduced the old source's workers, and its `STOP SLAVE SQL_THREAD` never returned. The rollback timed out.

**Cause.** InnoDB checks a reused unique key under gap locks, which the binlog's dependencies omitted. A later transaction then holds such a lock while it waits for its turn to commit, and an earlier one waits for the lock.
MySQL 5.7.20 can miss that deadlock. With that test's workload, 32 ordered workers and repeated stops, 10 of 20 servers hung within 40 s. `KILL` of the workers freed seven; three stayed hung. `96ea947` has the same settings and dependencies.

**Fix.** A transaction that frees a unique key and takes it again, as `REPLACE` does, depends on all earlier ones. The rule starts with entry version 11, so that all members write the same bytes.
None of 12 servers then hung, and each applied all 6,000 transactions within 15 s. Before, they applied about 500 in 40 s.

**Weighed.** Without workers for tables with a unique key, most rollbacks to a lagging 5.7 would be slow. The tracker's hash slots fill up, so they cannot show a reuse across transactions.

**Still open.** A key that one transaction frees and another takes can still cause that deadlock. The test above now needs no reduction of the workers, so no test covers that reduction. No tester has read this fix.

**Test.** `replace_deadlocks_replica_workers.py`.

**Cost.** A replica applies such transactions one at a time. Each node hashes the unique keys that a transaction frees.
