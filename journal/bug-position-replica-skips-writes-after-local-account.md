# A position replica skipped the source's writes after a local statement (K46)

**Found by** an independent model's test of the fixes.

**Symptom.** After `CREATE USER` on the cluster, a replica that started by file and position before the first cutover lacked the source's later writes, without an error.

**Cause.** Only the coordinates of an empty binlog count the source's transactions. With an own transaction they name a real file, and the first cutover logged no gap marker.

**Fix.** It logs one whenever the binlog is not empty. That also stops a replica which left `binlog.000000` at such a statement and reconnected later.

**A regression of the first attempt.** The marker also stopped `mysqlbinlog` from the first file. A client that starts there and is no MySQL replica now passes it.

**Test.** `position_replica_skips_writes_after_local_account.py`.

**Cost.** Such a replica stops at the cutover even if the source was idle. The error names the position after the marker.
