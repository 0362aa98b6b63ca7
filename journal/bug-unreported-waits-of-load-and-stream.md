# A load or stream could wait without a report

Found by a developer, by listing every wait in the load and the stream.

**Symptom.** Behind `LOCK TABLES ... WRITE` on the source, a copy stood still for as long as the lock lasted, and the status named no cause.

**Cause.** A query on the source has no timeout.

**Fix.** It still has none, since a repetition would wait for the same lock. `waiting_for` in the status names the session and the query, without literals, once the server has sent nothing for 5 s.

**Test.** `TestStatusNamesAQueryThatWaitsForALock`. **Cost.** None.

The other rows of the list are from reading the code.

| Wait for | Ends | Status |
|---|---|---|
| A connection and its handshake | After 10 s; it is repeated | `retry_error` |
| The reply to a query | When TCP keepalive fails, otherwise not | `waiting_for` |
| The next binlog event or heartbeat | After 30 s; the stream reconnects | `retry_error` |
| A GTID that was added to `gtid_purged` | Checked every 2 s | `failure` |
| The source's `gtid_executed` to contain the position | After 3 s | `failure` |
| A snapshot's position, and its locks | Within seconds; after 10 minutes of attempts the load stops | `retry_error`, `failure` |
| A prepared XA transaction, before the first snapshot | The attempt is repeated until it ends | `retry_error` |
| A pause in recurring DDL | After 10 minutes | `retry_error`, `failure` |
| The DDL watcher to reach a read's set | With its binlog connection, or when that set is purged | `retry_error` |
| A permit of the health throttle | Two reads are always allowed; a baseline suspends them for seconds | The load's rate |
| `--max-rate` | By the operator's rate | The load's rate |
| A streamed index build or rewrite | After half the retention, at most 6 hours; the table is copied again | The lag |
| A round of the load, during which the stream stands still | After half the retention | `retry_error` |
| The source's row count after a mydumper directory | After 10 s | `waiting_for` |
| Memory, a connection or a queue between stages | When the next stage continues, which waits only for other rows of this table | Those rows |
| A commit, or the replication of a file | With the leader's term, which ends without a quorum | The cluster has no leader |
| Compaction | [When it has run](bug-bulk-write-waits-for-compaction-forever.md) | The lag |
| A read of the dump's file | Not, if its file system hangs | Nothing |
