# Server-side cursors

## Problem

A node ignored the cursor flag of `COM_STMT_EXECUTE` and sent the complete result. The protocol allows that, but mysqli then reports
"Commands out of sync" for a statement between `execute` and the first `fetch`.

## Options

A result has four producers: the local engine, a follower's read of a shared snapshot, the leader, and a migration's source behind the proxy.

| Option | Result |
|---|---|
| Suspend the executor between fetches | Not built. It holds a snapshot and memory for as long as the client likes, and a session runs one statement at a time. MySQL does not do it either. |
| Open the cursor where the statement runs | Not built. It needs new messages between nodes, and a leader change or cutover would lose the cursor. |
| Record the encoded response on the client's node | Chosen. All producers write packets to the connection's writer, so replacing that covers them all. Other nodes see no change. |

## Cost

The response is written once and read twice, because its last packet has the status and warning count that must follow the column definitions.
Above 16 KiB it goes to an unlinked file, within the disk limit of sorting. The first row arrives only after the query has ended. The speed has not been measured.

The producers treat a failed write as a lost client. So a cursor that exceeds the disk limit closes its connection.

## Tests

`testCursors` has the same expectations for MySQL 8.4, a leader and a follower, with and without EOF packets: random fetch sizes, a 17 MiB row,
two cursors at once, a rollback, a reset and an error after the first row. `TestCursorsOutlastSwitchesFromMySQL` repeats that through the proxy,
and fetches across two cutovers, a rollback and the leader's death. PHP 8.2's mysqli printed the same rows as on MySQL, in a run by hand.

One guess was wrong: MySQL 8.4 rejects a `DELETE` with the cursor flag (error 1322). A node still executes it, as earlier releases did.
