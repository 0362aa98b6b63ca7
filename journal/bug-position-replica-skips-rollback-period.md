# A position replica skipped the source's writes

Found by an independent model's test (`position_replica_skips_rollback_period.py`).

**Symptom.** It lacked the rows from between a rollback and the next cutover, without an error.

**Cause.** The end of the binlog was the same before and after that period, so the server could not tell such a replica from a new one.

**Fix.** The second cutover logs an empty, flagged transaction, at which a dump by position gets 1236.

**Siblings and limits.** A rotation cannot mark the gap, because files are named by their first GTID and the last may be empty. Before the first cutover there is no marker: a connected replica gets 1236 at the source's next write, but one that reconnects later is not detected.

**Test.** `test/repro/regression/position_replica_skips_rollback_period.py`.

**Cost.** [Entry version 8](entry-version-8.md). One GTID.
