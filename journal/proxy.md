# A proxy in every node

## Problem

The write freeze was 40 ms, but applications did not see that. A HikariCP pool with both addresses never moved and got 8,588 errors in 54 s.
Behind HAProxy, connections broke.

## Decisions

Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Logging in to the source | A valid scramble reveals the unsalted hash, which answers the source's challenge. The client is asked for its password only if the source's cache is cold. | Always asking for the password costs RSA and 5,000 hash rounds at each login. Relaying the source's nonce cannot log in again for a rollback. |
| The source's connection after the cutover | Kept open | A rollback would begin with 2,000 logins, and a restarted source needs the password. |
| Finding a session's state | Names from session tracking and one `performance_schema` query for each node; values from one `SELECT` | Replaying `SET` evaluates expressions twice. Statement text alone misses what triggers and procedures create. |
| Open transactions | Drained before the fence | Replaying one on the other side can change what it has already read. |
| A node that misses the cutover | The leader kills its sessions on the source, and each login confirms the route. | A read index for each transaction makes the source depend on the quorum for days. A lease lengthens the freeze whenever a node is down. |
| Prepared statements | Prepared again at first use, under the settings saved before the session changed them | Preparing all of them lengthens the gap. |
| False differences in the rehearsal | One snapshot pair from `verify`'s mechanism, a second one to confirm, and a lexical list of what may legally differ | Ignoring every read with `LIMIT` would skip most ORM queries, so a mismatch repeats the read without it. |

docs/internals/migration.md has the figures. With HikariCP, SQLAlchemy, mysql2 and go-sql-driver together, the last at 2,000 tx/s, the gaps of cutover, rollback and cutover were
52/67/32, 63/60/52 and 40/55/35 ms (`TestPoolsFollowCutoversAndRollback -proxy.rate 2000 -proxy.relax-replica`, 8 cores).

## State that a statement's text does not show

MySQL lists only InnoDB's temporary tables, so a session with a MEMORY table from a `CALL` moved without it.

| Option | Result |
|---|---|
| `SET binlog_format`, which fails while a session has a temporary table | Exact, but it needs a privilege that applications lack (error 1227). |
| `SHOW CREATE TABLE` for candidate names | Not built: dynamic SQL hides the names. |
| The session's `Com_create_table` | Not built: it cannot tell that the table was dropped again, and `FLUSH STATUS` resets it. |
| `table_handles`, `memory/sql/TABLE` | The first omits temporary tables, and the second is global. |
| `file_instances`, and memory by thread (chosen) | File names have the connection ID for MyISAM, CSV, ARCHIVE and MERGE. MEMORY and BLACKHOLE err toward ending a connection. |

The same review found a lost `SET ROLE`, `SET TRANSACTION` and `FLUSH TABLES ... FOR EXPORT`, and a procedure's `PREPARE` that moved to the caller's database.

## A rehearsal without a lock

A snapshot with an exact GTID set needs a pause in the source's commits ([snapshot-position.md](snapshot-position.md)), and the rehearsal caused one every 2 s.
Comparing only at the two sets that bracket a lock-free snapshot would either report a row that changes and changes back, or never compare a busy table.
InnoDB commits in binlog order, so the snapshot is one of the prefixes between those sets. The stream opens a view at each, and a read is repeated there only while it differs.

## What failed

- The first rollback under load left a gap of 2 s, and at 6,000 tx/s it was refused. The guess was a slow disk. The process list showed 1 of MySQL's 64 workers busy, at about 120 tx/s:
  the cluster's binlog gave independent transactions `last_committed` 0, which MySQL takes for unknown. With 1, it applied about 2,900 tx/s, on a less busy machine.
- That is still short of 6,000 tx/s. After 30 s on the 8-core machine, MySQL was 123,000 transactions behind with 64 workers and syncs, 56,000 with 4 workers and no syncs,
  and 21,000 without commit order too. The target of a 100 ms rollback at that rate was missed until [reverse-stream-speed.md](reverse-stream-speed.md).
- The fault test found that a restarted node refused valid accounts with error 1045 until it had caught up. Earlier fault clients were all `root`.
- The digest table does not have prepared statements, so `migrate check` also reads the open ones.
