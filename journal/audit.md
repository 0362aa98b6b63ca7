# Independent review of assumptions and defaults

The question was what loses data, gives a wrong answer, hangs or leaks a secret. The methods were reading the code
against its dependencies' source, takeovers and rollbacks of awkward schemas on MySQL 8.0.33, 8.4.2 and 9.6.0, and
about 650 statements, written to probe name resolution and lexing, sent to both MySQL 8.0 and a cluster.

Read in part: migration, the source connection, login and routing, the binlog writer, consensus (reads, appends, old
disks, recovery), Pebble's options, DDL and the SQL front end. A second reader covered `commit`, `statemachine`, `txn` and `admin`; see
"The write path".

## Fixed

Each was reproduced on real processes, except those marked "read".

| Kind | Finding | Fix |
|---|---|---|
| Data loss | The parser takes `--x` and `//` as comments and executes `/*M! */`. `UPDATE t SET a = a--5 WHERE id = 1` lost its WHERE, unless the plan cache had made the literal a parameter | The text is corrected before the parser sees it |
| Data loss | With `--databases`, `DROP DATABASE IF EXISTS other` on the cluster dropped the source's own `other` through the reverse stream | DDL is limited to the migrated databases while that stream exists |
| Data loss | A global replication filter on the source dropped rows and recorded their GTIDs, so a rollback succeeded without acknowledged writes | Cutover and rollback refuse filters and skipped errors |
| Data loss | `UPDATE d.a, d2.a SET d2.a.x = ...` changed both tables; `SUM(d2.a.x)` read the other one | Refused without aliases |
| Data loss (read) | `resume --source` did not check the new server's binlog settings | It does |
| Wrong answer | `SUM(x) AS x ... HAVING x > 10` tested the column, and a bare name in HAVING could come from another table | Resolved before binding |
| Wrong answer | The LIMIT of `(A UNION B LIMIT 3) UNION C` applied to the whole; `ORDER BY (1)` was a constant; `SELECT RAND() r ORDER BY r` sorted by other values than it showed | Corrected |
| Wrong answer | An aggregate of only outer columns; a CTE with `UUID()` that is used twice | Refused |
| Wrong answer | A `*` in a streamed view took in later columns. A client's view was wrapped in a derived table, which breaks when a later column duplicates a name | Each `*` is replaced at creation |
| Wrong answer | `group_concat_max_len`, `auto_increment_increment`, `div_precision_increment` and others fell back to their defaults at the cutover, without a finding | 13 more settings are carried, and the preflight names 11 that cannot be |
| Wrong answer (read) | Source sessions inherited a character set from `init_connect` | `SET NAMES` |
| Wrong answer (read) | Table aliases and CTE names that differ only in case were one name. Column aliases are case-insensitive in MySQL too | Refused |
| Wrong answer (read) | A CTE that calls a stored function, directly or through another CTE, ran at each reference | A second reference is refused |
| Wrong answer (read) | A user variable took the connection's collation and the coercibility of a literal | It keeps its collation, with the coercibility of a column, also between nodes |
| Wrong answer (read) | `INSERT ... SELECT p.id, q.id ... ON DUPLICATE KEY UPDATE n = q.id` read `p.id` | Matched by table and name |
| Wrong error | `VALUES(column)` after `INSERT ... SELECT` gave 1105, also without grouping or `UNION`; `INSERT ... SET a = 1, b = a` gave 1054 | The first works; the second is refused |
| Leak | Under `partial_revokes`, a grant on `a_b` became a pattern that also opened `axb` | Wildcards are escaped |
| Leak (read) | Without `--tls-ca` the commands sent the source's password and backups unencrypted. The reverse stream was unencrypted without `--sql-tls-cert`. `verify-ca` without a CA accepted any public certificate | TLS by default; the last is refused |
| Outage | A table whose default or generated column uses a refused function passed the check, the verification and the cutover, and then refused every INSERT | The preflight names such tables, views and programs |
| No rollback | Of the first 16 statements that were written to be invalid in MySQL, 15 succeeded here and stopped the replica. The likely ones were `ALGORITHM=INPLACE`, a function without `DETERMINISTIC`, a misspelled name in a GRANT or trigger, and a value that does not fit a multi-valued index | Rejected with MySQL's error, or logged in a form that a replica accepts |

A replica cannot skip a statement that fails in its parser by committing an empty transaction under its GTID: it parses
before it looks at the GTID. So those checks matter most.

For a function without `DETERMINISTIC`, error 1418 would be MySQL's default, but it would break applications whose source
trusts function creators. The binlog declares `READS SQL DATA` instead.

The first check of stored programs took `VALUES (` for the function of that name, and warned about every INSERT. A
realistic schema showed that at once; the test had no INSERT.

## Open

| Finding | Effect |
|---|---|
| The statements under "Differences from MySQL" in `docs/reference/schema-changes.md`; by reading, also a row that is too long for `ROW_FORMAT=COMPACT` | They stop the reverse stream. The status says so, and the rollback is refused |
| `HAVING SUM(b.x)` or `HAVING b.x`, when an earlier table also has `x`, in some queries | Error 1054 for a valid query |
| `ON DUPLICATE KEY UPDATE` reads a source column that is not selected; a value in `INSERT` reads an omitted column | Error 1054 for a valid statement |
| `ORDER BY n` when two computed items have the alias `n`, in any letter case | Error 1052; MySQL takes the first |
| A derived table with two columns of one name | Accepted; error 1060 in MySQL |
| A CTE with two references reads a view that calls `RAND`, `UUID` or a stored function (read) | The function runs more often |
| Under `partial_revokes`, a GRANT from the stream is a pattern until the cutover copies the accounts again | Wider read access while following |

## The write path

`commit`, `statemachine`, `txn` and `admin` were read in full, with the callers that decide what a client is told.

| Kind | Finding | Fix and test |
|---|---|---|
| Wrong answer | A lock is released when its holder is ordered, and the next holder waited only for pending rows that it read. If the first holder locked a row without changing it and wrote others, the second missed those in its next snapshot. That breaks `SELECT ... FOR UPDATE` on a parent followed by a count of its children, the usual guard against double booking | Locks remember the commit that released them; see `row-locks.md`. `TestSnapshotAfterALockHasTheCommitOfItsEarlierHolder` |
| Wrong answer | A snapshot that a trigger or function took inside a statement could lack a pending transaction whose rows the statement had already read | The snapshot waits for them. `TestSnapshotInsideAStatementHasThePendingRowsThatItRead` |
| Unbounded memory | Gap locks of scans did not count toward the table lock, so each probe of a join that found nothing kept a range | They counted, until 3144bd35 moved such locks to disk instead. |
| Wrong error | An idempotent admin call was not repeated when its entry was replaced, was undecided, or its node stopped | `TestEveryErrorOfALeaderChangeAllowsARetry` |
| Hang (read) | `GetStatus` waited forever for an answer that its sender had dropped, if the CLI was suspended for two seconds | The sender waits until the call returns |

On three real nodes, six clients that each locked one parent, counted its children and inserted that count got 431 distinct
counts in 600 transactions before the fix, and 600 after. The serializability test missed this because SERIALIZABLE turns every read into a locking read.

Read without a finding: the order of tickets across epochs, the overlay against newer and older views, counters across
epochs, the mapping of outcomes to 1213, 1290 and 1180, the determinism of apply, deadlock detection with upgrades and
promotions, unique checks against a moving primary key, and the release of locks on each error path.

Open: `migrate cutover` repeats its request after a leader change. If an operator aborts the attempt in that moment, the
repeated request starts a new one.

## Two changed tests

**`waitUntilWhole` in the consensus fault test** restarts a node with `--trust-disk` when two others are joining. The
wait is by design: two voters cannot give the three answers that rule out an old disk. But the condition did not ask why
those two were joining, so it would also have hidden a healthy node that lost its identity. It now requires that the test
itself took both disks and not the waiting node's. 60 seeds pass.

**`TestRandomAlterTableMatchesMySQL`** sorts non-unique indexes. That is strict enough: their order changes no result, and
the order of unique indexes, which decides the primary index and the reported duplicate, is still compared. Its allowance
for error 1846 was too wide, since each such statement stops a replica. It now covers only the one cause seen in 15,600
statements, a renamed foreign key column. 170 seeds pass after three faults were fixed.

One expectation of the differential suite changed: `(SELECT SUM(a.amount))` under `GROUP BY id` is now refused. It had
matched only because each group has one row.
