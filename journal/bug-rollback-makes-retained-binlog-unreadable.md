# A rollback made the binlog unreadable for a replay

Found by an independent model's test (`rollback_makes_retained_binlog_unreadable.py`).

**Symptom.** Retained transactions were reported as purged.

**Cause.** A rollback adds the cluster's GTIDs to the upstream set, and any missing upstream GTID ended a dump.

**Fix.** Each cutover records the upstream set. A reader that has it gets the binlog up to the rollback, and then 1236.

**Siblings and limits.** A second cutover, or a first one by an earlier release, needed [another record](bug-replay-before-rollback-is-refused.md).

**Test.** `test/repro/regression/rollback_makes_retained_binlog_unreadable.py`.

**Cost.** None measured.
