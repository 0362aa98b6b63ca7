# A position replica skipped transactions after `recover`

Found by an independent model's test (`position_replica_skips_after_recover.py`).

**Symptom.** A replica that follows by file and position continued without an error, if its old position was also a transaction boundary in the new binlog.

**Cause.** A file is named after its first GTID number, and a new server UUID starts the numbers over.

**Fix.** An identity that replaces another gets a UUID of version 7, and the files of such a UUID have its last group in their names. The state, the manifest and the requests between nodes already carry the UUID, so no format changes.

**Rejected.** An offset for the numbers cannot exclude a match, because a restored cluster does not know how far the original got.

**Siblings.** `restore` takes the same path. A position beyond 4 GiB of a file arrives truncated to 32 bits, and could select an earlier event; the server now examines each candidate, and continues only if exactly one is an event boundary. That is tested on a sparse file, not with a real replica.

**Tests.** `test/repro/regression/position_replica_skips_after_recover.py`, `TestNewIdentityReusesNoFileName` and `TestTruncatedPositionIsExpanded` in internal/server/binlogserver.

**Cost.** A restored cluster has no `binlog.000001`.
