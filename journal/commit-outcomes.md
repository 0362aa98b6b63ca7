# Commit outcomes

**Problem.** Each failover at 6,000 tx/s left 116 to 310 commits with error 1180 or a broken connection. The cluster knew their outcomes a moment later, but nothing linked a statement to its entry.

## Design

The client's node gives each statement that may commit a `logentry.CommitID`. The leader adds a receipt to the statement's transactions, and apply stores it with the rows.
Snapshots and backups therefore carry it. A receipt proves a commit. Its absence proves nothing until the statement can no longer commit:

- An ID is valid up to its term. After a failover, any state of a later term decides, with no further entry or call.
- Within the same term, the leader fences the ID in memory, and waits for its pending entries. The fence need not outlive the term.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who assigns the ID | The client's node, before it sends | The leader: its message can be lost while the entry commits |
| Key | One for each session, overwritten. `TRANSLOAD COMMIT ID` gets its own. | One for each commit, as first planned: 7 million keys at 6,000 tx/s. One for each entry: a lookup scans them all. |
| Finality | Term, and a fence in memory | A replicated fence: an entry for each interrupted client, and it cannot expire safely |
| Pruning | Apply starts a period every 10 minutes of commit time, and deletes the one before last. The ID's start index tells whether its receipt can be gone. | Comparing the ID's time with a clock: skew would turn "expired" into "rolled back" |
| OK packet of a write | In the receipt, since it is known before the commit. Warnings and variables are added only if they changed. | The whole session state for each commit |
| OK packet of `COMMIT` and `SET autocommit` | The node executes the statement again, without a transaction | |

The node that assigns an ID may learn of a finished upgrade before the leader. The leader then raises the entry's version instead of rejecting the commit.

**Two wrong statuses of the first version.** A standby or a replayed backup has rows without receipts, and answered "rolled back". An ID now names its cluster.
An ID also outlived a `ROLLBACK` within a procedure that started another transaction. The leader now reports the end of a transaction.

**Limits.** A `CALL`, DDL or account statement that has committed still gets 1180, because the rest of its work is unknown. One that has committed nothing gets 1213.

## Results

`test/outcomes` with `-faults 55` killed the leader of three nodes 55 times under 96 clients. Of 114,865 transactions, none got 1180, 1,846 got 1213,
and 1,760 lost their connection with their node. All 3,067 statuses that were asked for matched the table.

**Cost.** The parent and the change ran at the same time on the same four busy cores, each with 1,000 autocommit updates a second through a follower.
The cluster's CPU time for each commit changed by +0.5%, +4.6%, -1.1% and +4.1%. Alternated runs at full rate were too noisy: 546 to 680 µs before, and 544 to 698 µs after.

## Logins without a quorum

Zabbix retries connection errors, 1053, 1045, 1205, 1213 and a few others (`is_recoverable_mysql_error`), and exits on 1290 at login. Error 1053 was tried first,
but the project's own fault clients did not accept it. The node now closes the connection, which every client treats like a server that is down.
A login that names no database still succeeds, so that `status` and `KILL` work.

This does not save Zabbix 6.0.14. In a 25 s loss of the quorum, its open connections got 1290 for `BEGIN`, and its HA manager stopped the server before any new login.
It would need another error for statements, or a closed connection. Both contradict the documented contract, and neither was tried.

**The closed login was reverted.** Commit 6b5cbdfa has it. It did not keep Zabbix running, it changed a documented error, and
`TestUpstreamTransactionsAreNotAppliedWithoutQuorum` requires 1290. A fix must cover the statements of open connections too.
