# Writes that the stream cannot see

## Transactions without a GTID

**Problem.** `gtid_mode` left `ON` and returned, and a cutover then lacked the row that had committed in between. Each change of the mode starts a binlog file.
A request by GTID set starts at the newest file before which no GTID is missing, so it skips a file that has only anonymous transactions, and also the end of a file after its last GTID.

| Option | Result |
|---|---|
| Compare again whenever a stream starts in another file | Every restart of the source, and every rotation during a pause, would read 1.5 TB again. |
| Read the first transaction of each file | A file of `ON_PERMISSIVE` can begin with GTIDs and end without one. The test has that case. |
| Request the last applied transaction again at each reconnect, and read on | Twelve call sites open the binlog, and the load's watcher and the striped stream reconnect by themselves. Each would need the check. |
| Read every closed file by position | It doubles the source's binlog traffic. |
| **Record what any stream has read, and read only the rest by position** | Chosen |

Each transaction and heartbeat names the first file of its stream, and its own offset. The server ends a GTID stream at an anonymous transaction, so that span has none.
The leader joins the spans, and commits the position after each file and each 16 MiB. A path that reports no span, such as the relay log, only makes the check read more.
Two rotations, a change of the mode without a write, a restart and a crash each cause no comparison (`TestRotationsAndRestartsCauseNoComparison`).

The position starts after the load, because the first comparison covers all earlier writes. A migration from `89daf07a` has no position, so it is compared again.

## `sql_log_bin = 0`

This was recorded as having no fix. But the digest table counts the assignment, and `variables_by_thread` shows the session.

- The leader polls the count every 10 s, because a restart empties that table. The freeze reads it once more, which took 50 to 150 ms for a full table of 10,000 digests on a busy host. The sessions are read only outside the freeze, since MySQL builds every variable of every session for that.
- A comparison in the background after each assignment would never end beside a tool that makes one each minute. So only `cutover` and `verify` request it, and `--accept-unlogged-writes` serves for such a tool.
- The migration's own sessions set the variable too. A digest keeps the case of an identifier on 5.7, 8.0 and 8.4, so they spell it `SQL_Log_bin`.
- An assignment in a procedure, or in a prepared statement, has no digest on those versions. It shows only while its session lasts.
