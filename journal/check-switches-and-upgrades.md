# An independent check of the cutover, rollback and upgrade fixes

It covers [the comparison of definitions](comparing-definitions.md), [the old source after a switch](old-source-after-a-switch.md),
[the collation mark](mysql-5.7-expression-collation.md) and [expression indexes](expression-indexes-in-upgrades.md). The sources were MySQL 8.4 and 5.7.20.

## What was tried

| Scenario | Result |
|---|---|
| 136 DDL statements (127 on 5.7), about 80 of them views: loaded, streamed and, with 8.4, created on the cluster. Then cutover, verify, rollback, cutover, verify and finish | Findings 2, 4 and 6. No false "differs" |
| The same with a rolling upgrade of three nodes, during the stream and after the cutover, from both versions | Finding 5 |
| 6 cutovers beside loops of `RENAME TABLE` swaps, and of created and dropped procedures, tables and databases | All equal. They took 3 to 30 s |
| The runbook's grants, with an excluded table, view, procedure and trigger | Both cutovers and the rollback pass. Without `EXECUTE`, `verify` cannot compare a later view that calls a function. The runbook now says so |
| 2 leader kills, 50 and 120 ms after the start of `finish` | The source is offline and has no channel |
| 11 global settings changed before a rollback | Every rollback passes; see the last section |
| A rollback with hot rows | Finding 3 |
| Stream writes into a stale unique index | A virtual column is right. For a functional index, searches are right, and `verify` asks for a recopy |

## Findings

1. **A reused GTID on 5.7 was not detected, and a cutover under load timed out** in 4 of 4 runs. The error named a failed condition, and the first guess was a race with the stream.
   In fact the search for the last applied transaction gave up after 240 heartbeats, which counted as a purge. With a period below one second, 5.7 sends a heartbeat for each skipped event.
   Servers before 8.4 now get a period of one second. Test: `TestReusedGTIDIsDetectedAfterManySkippedEvents`.
2. **A 5.7 definition with `utf8mb4` and a subquery in its select list caused a panic.** `migrate start` failed with error 1815. The parser that restores item names lacked its query. Test: `TestAddDeclarationCollations`.
3. **With the commit order, reused unique keys stalled the old source**, and the rollback timed out. The source's retry counter rose about once a second. The likely cause is gap locks, which the binlog's dependencies omit.

   | Transactions per second, single runs on four busy cores | One worker | 32 ordered | 32 unordered |
   |---|---|---|---|
   | 5.7, hot primary keys | 500 | 1,500 | |
   | 5.7, also `REPLACE` and `DELETE` by a unique key | 520 | 140 | |
   | 8.4, the same | 420 | 250 | 870 |

   More dependencies in the binlog would remove the cause. That was not built: it needs a new feature, and the hash slots cannot tell a reused key from a collision.
   The leader now uses one worker for a minute after three stalls in five seconds. That is still half the rate of 637b8e9 for this workload. Test: `TestWorkersThatDeadlockOnReusedKeysAreReducedToOne`.
4. **A view changed its meaning after `ADD COLUMN`.** One "may differ" that looked false was true. The new column joined in a `NATURAL JOIN`, hid an outer column from a subquery, or caused error 1052.
   A view of several tables now stores qualified names and `USING`. Rewriting at `ALTER TABLE` would also repair earlier views, but would miss a table that is replaced by a rename. Test: `view_names.txt`.
5. **After an upgrade, a 5.7 procedure "differed" and blocked the cutover and the rollback**, because only the marked text had aliases. A generated column from 637b8e9 kept its wrong collation unnoticed.
   The cutover now asks for its recopy if it compares text. Test: `upgrade_during_mysql57_migration.py`.
6. **`verify` failed on equal views** with `CAST(... AS CHAR)` from a session in another character set, `EXISTS (SELECT DISTINCT *` or `SQL_CALC_FOUND_ROWS`. Test: `TestOrdinaryDefinitionsVerifyAsEqualInBothDirections`.
7. **Only `root` can now use a differing view or routine.** A table stays readable if only non-unique indexes or triggers differ. Test: `TestOnlyDifferencesThatAffectResultsRejectClients`.
8. **Stale keys.** A rebuild now computes only the changed columns, so a column that depends on its writer no longer prevents it. Cascades wait for a stale unique index.
   The list of changes lacked `swe7`, and the collation mark, which a leader of 637b8e9 ignores when it computes a key. Tests: `upgrade_test.go`.

## A second check of findings 3 and 4

372 generated views were created on MySQL 8.4, on 637b8e9 and on this version. MySQL accepted 321, which were also streamed, verified, cut over, created again on the cluster and rolled back.
They combine 56 select lists with four query forms, 72 chains of joins, and 76 cases of aliases, lateral tables, windows, other databases and SQL modes. No view returned other rows.

| Defect | Views | Cause and fix |
|---|---|---|
| A false "differs" blocked the cutover for `WITH t AS (SELECT x FROM a, b) ...` | 48 | The rewritten names were the first suspect. In fact MySQL traces the stored, parenthesized join twice, which reordered the blocks. They now keep their first order |
| Error 1060 for an expression whose text is a later item's alias | 2 | The restored alias ignored later items. It is now the generated name |
| A false "differs" for `*` over a derived column with a name above 64 characters | 3 | The qualifier changed that name. Such a view now keeps its text, so it still resolves its names at each use |

Tests: `view_names.txt` and `TestStreamedViewsWithNestedCommaJoinsVerifyAsEqual`.

Six views with `NATURAL JOIN` in a union or common table expression are inconclusive: they are copied again before the cutover, and fail `verify` after it.
A streamed join with `information_schema.schemata` in lower case is still a false "differs"; it was removed from the set before the cutover.
As in 637b8e9, 11 views have other column names than in MySQL: the text has a version comment or an emoji, or spells a column of a view or derived table in another case.

While 8.4 had one worker, `finish`, a leader kill before `finish`, and a leader kill before a rollback each restored the worker count and `sync_binlog`, in one run each.
Three runs on 5.7 did not reach one worker within 30 s, on an overloaded host, so that case is untested.

## The changed tests

All 11 tests that the switch fixes added to `test/migration` fail with 637b8e9.

| Test | As strict as before? |
|---|---|
| `TestRollbackEndsANamedLock...`, `TestRollbackDisablesACompletedEvent...`, `TestVerifyComparesViews...`, `TestLaggingSourceIsRelaxed...`, `TestMySQL57AppliesInParallel...` | Stricter |
| `TestRollbackEndsSourceSessions...`, `TestMySQL57RefusesUnsupportedSources` | Yes. On 5.7 the cutover now ends those sessions, so only the 8.4 case tests which ones a rollback ends |
| `TestIdleReaderOfTheOldSource...`, `TestTemporaryTableOfMySQL57...`, `mysql57_temporary_table_reports_lost_write.py`, `TestMySQL57EventStartedUnderTheFence...`, `TestRehearsalFindsPlantedProblems...` | Yes. Only the setup changed |
| The scripts that use fixtures or start from 637b8e9 | Yes, for the supported upgrades. `upgrade_keeps_stale_index_values.py` lost its followers, which `search_uses_stale_key_after_upgrade.py` has |
| `stale_witness_from_before_upgrade.py` | The assertions are equal, but the earlier directory is imitated |
| The four deleted scripts | Each mixed this release with one that it now rejects. `test/operations/upgrade_test.go` covers a rolling upgrade |

## What remains

- Views that 637b8e9 created still resolve their names at each use: `earlier_view_reads_added_column.py`. `ALTER VIEW` repairs one.
- Definitions from 5.7 keep the wrong collation if 637b8e9 made the cutover: `earlier_mysql57_definition_has_other_collation.py`. A member of 637b8e9 also gives those results until it is upgraded.
- A rollback copies settings that stop the migration afterward, with a clear error. With `max_user_connections = 1`, the stream cannot connect. With `transaction_read_only = ON`, the next reverse stream does not start.
  After a set of nine others that included `sql_select_limit = 0`, the next cutover was rejected.
- Not tried: a leader crash in `restoring_source`, and these scenarios through the proxy.
