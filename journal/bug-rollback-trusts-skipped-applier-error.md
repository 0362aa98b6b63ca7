# A rollback trusted a transaction that an administrator had skipped

Scripts: `rollback_trusts_skipped_applier_error` and `rollback_trusts_gtid_committed_in_advance` (K15), from independent models' tests.

**Cause.** Only an error that a leader had read caused a comparison, and `START REPLICA` clears the error.

**Fix.** The record has the thread of the applier. Any change of it that the leader did not cause makes every table pending.

A GTID that an administrator commits beside a running applier, or without `performance_schema`, changes no visible thread. But that commit is in the source's binlog with the source's own `server_id`, even without `log_replica_updates`.
So the leader follows that binlog with `SHOW BINLOG EVENTS`, which omits the rows, and reads its end in the rollback's freeze. Such a commit makes every table pending, and so does a part that is purged or unreadable. The record has the position.

**Test.** The scripts.

**Cost.** A manual restart of the applier, or a leader change while the leader restarts it, costs a comparison. So do an upgrade after a cutover, and an event above the source's `max_allowed_packet`. The source reads its binlog once more, and sends about 100 bytes for each event.

**Without an event** (`rollback_trusts_purged_gtid.py`). An assignment to `gtid_purged` adds a GTID silently. `performance_schema.variables_info` has the time of the last one, so a new time makes every table pending,
unless that variable has no GTID of the reverse stream. Comparing the binlog's GTIDs with `gtid_executed` would not work without `log_replica_updates`.
`sql_log_bin=0` turned out to hide nothing: MySQL 5.7 and 8.4 log the empty transaction of an assigned GTID nevertheless.

An independent model's test showed that recurring large events put that comparison into the freeze (`large_row_event_makes_rollback_compare_all_tables.py`). The fix stays, because it closes a loss.
