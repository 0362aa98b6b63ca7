# A GTID replica passes `abort --discard` without an error (open)

Found by a model's review, and reproduced with a MySQL 8.4 replica.

**Symptom.** A replica of the cluster is stopped before a rollback, `abort --discard`, a new load and a second cutover. It then resumes without error 1236, and lacks what only the second load copied. Load such a replica again.

**Likely cause.** The binlog has neither the discard nor the loaded rows. If the source was idle, the replica misses no GTID. A point-in-time replay is refused at that gap (`replay_skips_second_load.py`), but an ordinary replica is not.

**Fix.** None was tried.

**Test.** test/repro/open/loss/gtid_replica_passes_discard.py, expected to fail.
