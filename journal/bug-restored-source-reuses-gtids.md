# A source that returned from a copy of its disk reused applied GTIDs

Found by an independent model's test. The cluster skipped the new transactions with those numbers, and the cutover succeeded.

**Cause.** The [check for a reset](bug-reset-binlog-skips-reused-gtids.md) identified only the start of the binlog.

**Fix.** Every 2 s, and when its connection fails, the stream records the GTID and commit time of its last transaction (`stream/binlog_truncation.go`). After a restart of the same server, it reads that transaction again. If nothing was streamed since the load, it records the load's last transaction.

**Rejected.** A record in each batch copies the list of all records. Comparing commit times with the server's start misses a second restart, and trusts `SET TIMESTAMP` on 5.7.

**Limits.** A leader that is paused or lost together with the source has not recorded its last 2 s. A source that has purged the transaction cannot be checked. A [later change](bug-leader-crash-hides-reused-gtids.md) removed both limits.

**Test.** `TestSourceThatReturnsFromACopyOfItsDiskStopsStream`.

**Cost.** One small log entry every 2 s of activity, in a record that earlier releases ignore. The source searches one binlog file after each restart.
