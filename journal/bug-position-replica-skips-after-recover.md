# A position replica skips transactions after `recover` (open)

Found by an independent model's test (`test/repro/open/loss/position_replica_skips_after_recover.py`).

**Symptom.** A replica that follows by file and position continues without an error, if its old position is also a transaction boundary in the new binlog.

**Cause.** A file is named after its first GTID number, and a new server UUID starts the numbers over. MySQL's `RESET BINARY LOGS AND GTIDS` has the same effect.

**No fix was tried.** The names need an offset for each identity, which changes the state, the manifest and the repair between nodes. A longer file header would only make the match less likely.
