# The READ ONLY mode and the privileges of LOCK TABLES differed from MySQL's

**Found by** an independent model's reading. Each case was then run on MySQL 8.4, a leader and a follower.

| Case | Cause | Fix |
|---|---|---|
| `SERVER_STATUS_IN_TRANS_READONLY` was never sent | It was not implemented | It is sent. The leader reports it to a follower in a spare bit of its response. |
| After `SET autocommit = 1` in a READ ONLY transaction, the next write succeeded. MySQL gives error 1792 | That commit of MySQL keeps the isolation level and the access mode for the next transaction | The cluster keeps them too. |
| `SHOW TABLES` did not end that mode, or the one of `SET TRANSACTION`, so later writes got error 1792 (a second model's test) | MySQL reads its data dictionary in a transaction | Under autocommit, the eleven listings that do so end it. `SHOW VARIABLES`, `SHOW CREATE` and others keep it, as in MySQL. |
| `LOCK TABLES` was denied with `SELECT` on only a column | The check required the whole table | Any column is enough. An account without `LOCK TABLES` gets error 1044, as in MySQL. |

**Not changed.** Both are on the compatibility page.

- With `UPDATE` or `DELETE` on a database and `SELECT` on its table, MySQL denies a `WHERE` clause with error 1143. It permits it with `SELECT` on only the column, and its manual adds the privileges of all levels.
- `FOR SHARE` through a covering index waits for a writer of other columns, where InnoDB does not. The cluster has no locks on index entries, and none were attempted.

**Tests.** `testReadOnlyMode` and `testLockTablesPrivileges`, which also run on MySQL. **Cost.** None measured.
