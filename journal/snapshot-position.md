# The GTID set of a snapshot without a granted lock

## Problem

A load needs many connections whose snapshots have one known GTID set. `FLUSH TABLES WITH READ LOCK` gives that, but a source whose hot rows
always have waiters never grants it ([fencing.md](fencing.md)). The fallback locked the tables after 7 s of tries. It rolled back application
transactions with error 1213, and without `RELOAD` it could wait forever.

## Options

| Option | Decision |
|---|---|
| Snapshots at different positions, reconciled by the stream | Rejected: replaying a change onto a row that may already have it needs full images and no cascades, and it ends the check of before images. |
| Find each snapshot's position by probing it for the rows of the following transactions | Rejected: a row that changes and changes back is ambiguous, and keyless tables need scans. |
| `performance_schema.log_status` | It stops commits only while that one query runs. |
| One locking session per table | The deadlocks remain when transactions use tables in different orders, or read before they write. |
| Check that no commit is in progress (chosen) | See below. |

A GTID enters `gtid_owned` before its rows are visible and moves to `gtid_executed` afterwards. Read `gtid_executed`, start the snapshots, see
`gtid_owned` empty, and read the same `gtid_executed` again: the snapshots have exactly that set. A busy source is rarely that quiet, but the very
cycle that starves the lock also stops all commits. So the lock is still requested, and the check runs every 2 ms while the request is pending.
Whichever succeeds first wins, and no application statement fails.

XA statements are an exception, since a prepared transaction appears in `XA RECOVER` only after its GTID is recorded. A try is discarded if one is running.

## Result

With 16 clients on one row, each holding it across two statements, 16 snapshots opened in 1.1 to 1.2 s in all on 8.0.33, 8.4.2 and 9.6.0, five of them
without `RELOAD`, and no transaction failed. One such snapshot took over 7 s before.

Wrong guess: that a stress test would catch a missing `gtid_owned` check. 100 snapshots under four writers passed without it, because the time between
a visible commit and its GTID is microseconds. `Pitfall19CommitInFlight`, which holds commits with `binlog_group_commit_sync_delay`, does fail.
