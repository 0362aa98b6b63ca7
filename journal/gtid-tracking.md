# session_track_gtids

The variable was accepted, and no response carried a GTID.

A probe of MySQL 8.4 with 40 statements gave the rules. `OWN_GTID` reports every GTID of the statement, including implicit commits and those of a procedure,
also in the OK packet that ends a result set. A failed statement's GTIDs are never reported. `ALL_GTIDS` reports `gtid_executed` after every statement
outside a transaction, except `ROLLBACK`.

Transactions, DDL and account statements reach the log on separate paths. Returning a GTID from each would have changed all of them, and reading
`gtid_executed` before and after would include other sessions. `commit.GTIDRecorder` travels in the statement's context instead, and `Epoch.Submit` fills it.
A session without tracking costs one context lookup for each commit.

Differences from MySQL: with `ALL_GTIDS`, a `BEGIN` that commits a change reports the set, and so does the `SET` that replaces `OWN_GTID`, where MySQL reports nothing.
A leader of release 637b8e9 reports nothing for forwarded statements.

**Tests.** `requireGTIDReports` in `test/clients`: on the leader, on a follower, and through the proxy on both sides of a cutover.

## State changes and the transaction state

`session_track_state_change` and `session_track_transaction_info` were accepted without effect too. A pool that trusts them would hand out a session with state.
Rejecting them was not an option: ProxySQL and MaxScale can be configured to use them.

The engine records events, such as a table access, in a bit set that moves between nodes with the session. The client's node takes it after each statement.
That node derives the transaction's boundaries from the client's statements, since the leader also sees a follower's own `BEGIN` and `COMMIT`.
A tracking session on a follower sends its state with each forwarded statement. Other sessions pay one test of a flag.

In 60 random sequences of 12 statements, the leader and a follower agreed. The first version named READ COMMITTED by its alias, missed a `USE` of the current database,
and counted a rejected `FOR UPDATE`. Two differences from MySQL 8.4 remain in them: the flag `s`, and characteristics that MySQL keeps reporting after `SET autocommit = 1`.

**Test.** `requireTransactionReports`, in the same places and on MySQL.
