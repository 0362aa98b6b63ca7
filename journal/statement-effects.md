# One classifier for a statement's effects

## Problem

Five places derived what a statement does: the engine from its syntax tree, the router from its first keyword, the proxy twice from its
tokens, and the stream from its names. A disagreement between the first two had already reported a committed transaction as rolled back.
Routing was a chain of conditions on the connection, which only tests with several nodes could reach.

## Choice

`sql/effects` has one `Kind` for each class of statement, and a 13-byte `Set` with the kind and its options. `FromTree` and `FromTokens`
both return a `Set`. Every rule, such as `NeedsLeader` and `MayCommit`, is a method of it. The proxy's `AnalyzeCommand` adds the session
state that only the proxy must track, and the proxy keeps only its policy: which kinds need a confirmed route.
`server/routing` has two pure functions, `SelectRoute` and `SelectRecovery`.

| Option | Result |
|---|---|
| Parse in the proxy too, and delete the token scan | Rejected. The proxy relays SQL that only MySQL accepts, such as `HANDLER` and `XA`. |
| Put the proxy's 25 session facts in `Set` | Rejected. They need maps and slices, and each statement of the engine would carry them. |
| Cache the `Set` with the plan | Not built. `FromTree` is one type switch, and walks the tree only for a query without `FROM`. It takes 21 ns, or 89 ns for `SELECT 1`, allocates nothing, and replaces several such switches. The CPU time of 120,000 reads did not change beyond its noise: 6.1 to 6.8 s before, 6.2 to 7.0 s after. |
| Derive every field from tokens too | Rejected. Whether a name is a stored function, or a `FROM` belongs to `EXTRACT`, needs a parser. |

## Where they disagreed

A test compares both classifiers on the 5,500 statements of the transcripts. Those showed one harmless difference. The others came from
reading the rules side by side, and from statements written to be ambiguous. MySQL 8.4 decided each.

| Statement | Wrong rule | Consequence |
|---|---|---|
| `TRUNCATE temporary` | The parser took the table's name for the keyword, so the statement seemed not to commit | After a lost leader, error 1213 for a transaction that may have committed |
| `SHOW WARNINGS`, `SHOW CREATE`, `DESCRIBE SELECT`, `WITH ... DELETE` | The proxy assumed that they replace `FOUND_ROWS()` | After a rollback, a wrong `FOUND_ROWS()` instead of an error |
| `WITH ... UPDATE`, `LOAD DATA` | No write for the proxy | A switch did not end the sessions that blocked them |
| `WITH ... SELECT` without autocommit or with a lock, `DROP PREPARE` | Counted against `MAX_UPDATES_PER_HOUR` | Error 1226 for a read |
| `FLUSH TABLES t WITH READ LOCK` and `BEGIN`; `LOCK TABLES` and `COMMIT AND CHAIN`; `HANDLER ... CLOSE` | The proxy kept the lock | A cutover ended a session that could have moved |
| `UNLOCK TABLES` after `HANDLER ... OPEN` | The proxy closed the handler | The session moved without it |
| `PREPARE`, `TABLE t` or DDL after `SET TRANSACTION`; `SET @@transaction_read_only` | The proxy misjudged whether characteristics were pending | A switch waited for the wrong sessions |
| `ROLLBACK AND NO CHAIN` | No plain rollback for the router | Error 1213 after a lost leader |

The consequences are from reading the code. Tests reproduce the second and the fourth through a client, and the others at the classifier.

MySQL also counts `OPTIMIZE TABLE`, `SET PASSWORD` and `EXPLAIN UPDATE` as updates. The cluster does not, which only permits more.
`DO`, `UPDATE` and `INSERT ... SELECT` replace `FOUND_ROWS()` on MySQL 8.4. The proxy does not rely on that, so it reports the value as lost.

## The session's other parts

`sql/ddlexec` executes DDL through a `Host` interface. `sql/sessionvar` owns the variables. The checks of DDL that bind expressions stay
in the engine, because the binder's environment is a session.

`catalog.StatementSettings` is embedded in the DDL session, the log entry and the binlog event. `sql_mode`, the time zone and the default
database are not in it. Each layer stores them in another form, and a schema change logs other values than it ran under.
