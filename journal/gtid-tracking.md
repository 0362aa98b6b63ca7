# session_track_gtids

The variable was accepted, and no response carried a GTID.

A probe of MySQL 8.4 with 40 statements gave the rules. `OWN_GTID` reports every GTID of the statement, including implicit commits and those of a procedure,
also in the OK packet that ends a result set. A failed statement's GTIDs are never reported. `ALL_GTIDS` reports `gtid_executed` after every statement
outside a transaction, except `ROLLBACK`.

Transactions, DDL and account statements reach the log on separate paths. Returning a GTID from each would have changed all of them, and reading
`gtid_executed` before and after would include other sessions. `commit.GTIDRecorder` travels in the statement's context instead, and `Epoch.Submit` fills it.
A session without tracking costs one context lookup for each commit.

Differences from MySQL: the variable can be set in a transaction, where MySQL returns 1766. With `ALL_GTIDS`, a `BEGIN` that commits a change reports the set, and so does the `SET` that replaces `OWN_GTID`, where MySQL reports nothing.
A leader of release 637b8e9 reports nothing for forwarded statements.

**Tests.** `requireGTIDReports` in `test/clients`: on the leader, on a follower, and through the proxy on both sides of a cutover.
