# A way back to a managed source

## Problem

With the privileges of RDS's master user, `cutover --external-fence` failed unless it gave up the rollback, and `migrate check` did not
say so. The reverse stream needed `CHANGE REPLICATION SOURCE`, a named channel, and `START REPLICA ... UNTIL` for each comparison.

AWS documents procedures that configure, start, stop and reset the default channel. They act on both threads, return result sets, and
cannot verify a certificate. Other services offer only a console. No real service was available, so all tests use MySQL 8.4.

## Comparing rows without stopping the applier

A comparison needs a snapshot of the source and a view of the cluster at one GTID set.

| Option | Why not, or cost |
|---|---|
| `rds_start_replication_until_gtid` | Its variant for channels is documented to need `replica_parallel_workers = 0`. It does not exist elsewhere. |
| Pause the cluster's commits until the source has caught up and the snapshot has started | Clients would wait for each round of each comparison. |
| Keep a view for each log entry, and use the one at which the snapshot starts | An entry has many transactions, and the source stops between any two. |
| A limit in the leader's memory on what its binlog server sends | The operator may point the channel at any node. |
| **A replicated limit** | Three small log entries for each snapshot, and one record lookup for each transaction that is sent to the old source. |

The leader commits a limit of zero, opens a view, and raises the limit to the view's last transaction. A transaction that the view lacks
follows the first entry in the log, so every node sees the limit before it could send that transaction. A node ignores a limit after 30 s,
in case its leader has died, and the leader therefore also checks the snapshot's set.

The same record ends the stream. Dropping the account does not close a connection, and the leader cannot remove an operator's channel.
Without that, an account statement on the cluster after a rollback would reach the source.

## Transactions from before the cutover

The source must not execute the cluster's own earlier transactions. The leader commits them empty if it may set `gtid_next`, or calls
`rds_set_external_source_gtid_purged`. An operator gets a `SET GLOBAL gtid_purged`. If that statement is left out, the node refuses the
channel instead of sending those transactions.

## The service's own writes

RDS commits a heartbeat to `mysql.rds_heartbeat2` under `read_only` too. It would be reported as a write that the cluster lacks, and make every
table pending after a rollback. Transactions that change only `mysql.rds_*` are now accepted like the implicit truncations of MEMORY tables.

## Not done

- The leader does not skip a rejected transaction, rebuild a table, copy a differing one aside, or add applier workers. Each needs statements under the fence.
- With procedures, a new leader replaces the whole channel. With tables outside InnoDB, that makes every table pending.
- Aurora has no `rds_set_external_source_gtid_purged`. There the account needs `SESSION_VARIABLES_ADMIN` if the cluster had transactions before the cutover.
