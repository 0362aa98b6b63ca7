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
- An assignment in a procedure or event has no digest. But `events_statements_summary_by_program` counts the program's statements, so the leader adds that count for each program whose body names the variable.
  A program that is dropped within the 10 s between two polls loses its count, but the digest of its `CREATE` has the first kilobyte of its body.

### What no default can detect

A prepared assignment shows only while its session lasts, and MariaDB has `performance_schema` off by default and no `variables_by_thread`. Its digests are not read even where it is on.

| Option | Why it fails |
|---|---|
| The digest of `PREPARE` or `EXECUTE` | Measured on 8.4: the digest is `PREPARE s FROM ?`, and the sample is rewritten to `PREPARE s FROM ...`. The binary protocol leaves no row at all. |
| Suspect every prepared statement of a privileged account | An application that connects as an administrator would fail every freeze. |
| Compare `Com_set_option` with the direct `SET` statements | Each `SET @v` in a trigger or routine counts too, and the two counters cannot be read at one instant. Not built. |
| Compare InnoDB's row or commit counters with the binlog | A rolled-back write also counts without an event, so a busy source always differs. Not built. |
| Compare all tables at each cutover | It takes as long as the load, and a write to a table that it has passed is missed all the same. `migrate verify` is that option. |
| Compare all tables within the freeze | It is the only complete one, and stops writes for the 20 minutes or more that 1.5 TB take to read. |

The row stays on the fenced source. After a cutover from MySQL, `migrate verify` finds it there.
