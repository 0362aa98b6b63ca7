# Snapshots of a primary take locks, or lack rows

This also covers `frozen_standby_blocks_ddl_on_primary`, `standby_lag_stays_zero_behind_local_reads` and `copy_from_primary_with_local_reads_loses_rows`.

**Found by** an independent model's test.

**Symptom.** A standby's comparison stopped all writes of the primary for 1 s at a time during DDL, and its scans blocked DDL. With the global
`transload_read_consistency = 'local'`, a copy through a follower lacked rows whose GTIDs it had.

**Cause.** The snapshot took its GTID set from the leader under `FLUSH TABLES WITH READ LOCK`, and its rows from any node, under metadata locks.

**Fix.** Each reader starts a READ ONLY transaction with local reads, which takes no lock, and reads that transaction's own GTID set. The set must contain one that was read linearizably before.
The readers start again until their sets agree. After 100 ms, the snapshot keeps the largest group with one set. All other sessions on a Transload source set `linearizable`.

**Rejected.** Sharing one snapshot between sessions needs all of them on one node, which a load balancer does not give.

**Cost.** A primary that commits without pause may be read on fewer connections. DDL no longer waits for a scan, which starts again instead.

**Tests.** The four scripts.
