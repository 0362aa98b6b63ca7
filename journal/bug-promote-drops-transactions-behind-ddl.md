# `promote` dropped transactions behind a slow one

Found by an independent model's test.

**Cause.** It took 250 ms without a commit for the end of the stream, although an index build or a large transaction was running.

**Fix.** It waits up to 15 s until the stream has applied the last transaction that it received, and is otherwise refused.

**Test.** `TestPromotionKeepsATransactionThatIsSlowToApply`.

**Cost.** That wait.

**What failed.** Waiting for the end of the connection refused the promotion of an idle cluster whose source was silent.

## Behind a statement that needs the source

**Cause.** A failed query ended the stream's connection, and with it the transactions that it had received. Besides `RENAME TABLE`, that affected each `CREATE TABLE`, some index DDL and grants, DDL with a time zone, and the periodic check of an initially empty binlog.

**Fix.** The connection keeps its transactions until the source answers (`stream/lost_source.go`). `promote --accept-differences` omits the queries that only check a statement. If the statement cannot be applied without an answer, the promotion is refused until `pause` discards it.

**Rejected.** Omitting the checks without that flag: a promotion that is then refused would leave an encrypted table unnoticed. Invalidating the table would lose all of its rows.

**Tests.** `TestPromotionKeepsTransactionsBehindDDLThatQueriesTheSource` replaces the script. `TestPromotionIsRefusedIfAReceivedStatementNeedsTheSource`.

**Limit.** Received transactions are in the leader's memory, so a leader change still loses them. So does a failed query within a transaction of several parts.
