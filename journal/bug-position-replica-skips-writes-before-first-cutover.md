# A position from before the first cutover skipped the source's writes

Found by an independent model's test.

**Symptom.** A replica that started from the rows and coordinates of a following cluster lacked the source's later writes, without an error.

**Cause.** The binlog stays empty in that period, so every state had the same coordinates.

**Fix.** Those coordinates are now in `binlog.000000`, at a position that counts the source's transactions. A dump from there gets 1236 if the count has changed. It sends only heartbeats until the cutover, because the replica would store the first file's name.

**Siblings and limits.** A replica that is told to start at the first file by hand, or from `SHOW BINARY LOGS`, names no state and is not checked.

**Rejected.** A gap marker at the first cutover: it would stop every reader that starts at the first file afterward.

**Test.** `position_replica_skips_writes_before_first_cutover.py` and `TestPositionFromBeforeTheFirstCutoverCountsTheSourceTransactions`.

**Cost.** A client without heartbeats reconnects at each of its timeouts until the cutover.
