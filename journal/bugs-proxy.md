<a id="call-loses-locks-without-1152"></a>

# A CALL lost its session's locks without 1152

Found by an independent model's test.

`Session.Err` reported the loss once, as 1213, and the session went on: a DELETE of its temporary table emptied the permanent one. The loss is now
permanent in `txn.Session`, no handler catches it, and the server closes the connection with 1152, or 1180 after a commit. `RELEASE_LOCK` also checks for it. See [the shared cause](bugs-proxy.md#call-reports-not-executed-after-commit).

**Test.** `test/repro/regression/call_loses_locks_without_1152.py`, which fails on 443ddc7.

<a id="call-reports-not-executed-after-commit"></a>

# A CALL reported "not executed" after a commit

Found by an independent model's test.

**Symptom.** A procedure committed, lost the quorum at its next read, and got 1290. The documented retry inserted twice.

**Cause.** Only `ErrNotLeader` became 1180.

**Fix.** `RunClientStatement` notes each commit of a client's statement. Any error of the leader, quorum or gate after one becomes 1180.
Handlers do not catch such errors. Since a handler can then no longer roll back, the statement's uncommitted changes are undone, and a
transaction that it began is ended. A real deadlock and SIGNAL keep their numbers, as in MySQL.

**Siblings.** The implicit commits of DDL, BEGIN, LOCK TABLES and account statements; SET GLOBAL and DDL in a procedure.

**Cost.** More 1180. A handler no longer catches 1290 of a read-only cluster, which it does in MySQL.

**Test.** `test/repro/regression/call_reports_not_executed_after_commit.py`, which fails on 443ddc7.

<a id="closing-session-counts-as-direct-client"></a>

# A closing session of the migration was listed as an application

Found by `TestProxiedSessionsKeepTheirState`, which failed once in CI: `migrate finish` named two direct clients instead of one.

**Cause.** The Performance Schema is no snapshot. A session that ended between the read of `threads` and that of its attributes looked like one without attributes, so like an application's. `finish` ends several sessions just before it asks.

**Fix.** A client is named only if two consecutive lists have it. The existing test is unchanged.

**Siblings.** A closing proxied session had the same fault. The cutover's other use of the list only ends sessions, so a closing one does no harm there.

**Test.** `TestClosingSessionOfTheMigrationIsNoDirectClient` lists while sessions open and close. It failed without the fix.

**Cost.** One more query after a cutover and in `finish`, outside the freeze.

<a id="execute-after-rollback-makes-session-unmovable"></a>

# EXECUTE after a rollback made a session unmovable

Found by an independent model's test.

The source reported the proxy's own SET of the move, which was then attributed to the client's EXECUTE, so the next cutover gave 1152. The reports are now
cleared before each command of the client instead of after it.

**Test.** `test/repro/regression/execute_after_rollback_makes_session_unmovable.py`, which fails on 443ddc7.

<a id="lock-poller-breaks-proxied-connections"></a>

# A lock poller broke every proxied connection

Found by an independent model's test.

Each GET_LOCK renewed the session's age, so its node never answered the drain, and the leader ended all its sessions. During a hold, further
calls no longer renew the age, and a drain answers after its timeout at the latest.

**Test.** `test/repro/regression/lock_poller_breaks_proxied_connections.py`, which fails on 443ddc7.

<a id="moved-chain-changes-isolation"></a>

# A moved chain changed its isolation level

Found by an independent model's test.

[Moving chains](bugs-proxy.md#proxy-fails-movable-sessions) missed `SET SESSION TRANSACTION`, and assumed that BEGIN in an open transaction takes the session's defaults.
In MySQL it inherits the open transaction's characteristics, which the proxy and the engine now do too. A chain whose defaults have changed does not move.

**Test.** `test/repro/regression/moved_chain_changes_isolation.py`, which failed before this fix.

<a id="moved-session-falls-back-to-utc"></a>

# A moved session fell back to UTC

Found by an independent model's test.

The proxy copied the word `SYSTEM`, which means UTC on the cluster, over the zone that the operator had given the cluster. Pooled connections then stored shifted times.

Where `SYSTEM` is not UTC on the source, a session in the source's default zone now gets the cluster's default. The sibling is a session that chose `SYSTEM`
against another default. Nothing on the cluster stands for that zone, so it ends with 1152.

**Test.** `test/repro/regression/moved_session_falls_back_to_utc.py`, which fails on 443ddc7.

<a id="moved-session-keeps-metadata-lock-on-source"></a>

# A moved session kept a metadata lock on the source

Found by an independent model's test.

Without autocommit, a call of a function or a read of a MyISAM table holds its lock although MySQL reports no transaction. The session moved, and its idle
connection blocked the reverse stream's DDL and the rollback. The export now ends that transaction, for one more statement.

**Test.** `test/repro/regression/moved_session_keeps_metadata_lock_on_source.py`, which fails on 443ddc7.

<a id="proxied-call-reports-not-executed-after-commit"></a>

# A proxied CALL reported "not executed" after a commit

Found by an independent model's test.

A procedure outlasted the drain and met the fence after its first commit; the retry applied that twice. The proxy now turns the source's read-only error of
CALL and EXECUTE into 1180, even if nothing had committed, which it cannot know. The cluster's side is in [the entry on 1180](bugs-proxy.md#call-reports-not-executed-after-commit).

**Test.** `test/repro/regression/proxied_call_reports_not_executed_after_commit.py`, which fails on 443ddc7.

<a id="proxied-write-behind-lock-is-refused"></a>

# A proxied write behind a lock failed at a switch

Found by an independent model's test.

**Symptom.** An autocommit write that waited for the lock of an unmovable transaction got error 1317 at a cutover, or 1290 at a rollback. Nothing was lost.

**Cause.** The switch ended that transaction only after the fence.

**Fix.** If such a write outlasts the drain on any node, all nodes end their old idle transactions before the fence, and wait up to 0.5 s for the writes.

**Rejected.** Repeating the statement on the other side. It may have changed variables or tables outside InnoDB.

**Still open.** A holder that is not proxied, or that is running a statement: `test/repro/open/progress/proxied_write_behind_lock_is_refused.py`.

**Test.** `TestWriteThatOutlastsTheDrainEndsOnlyOldTransactions` and `switch_ends_blocker_of_proxied_write.py`. The first script passes too, but depends on timing.

**Second fix.** At first, all those transactions ended even if the write was only slow and the attempt was then aborted. An independent model's test showed that: `test/repro/regression/aborted_cutover_ends_unrelated_transaction.py`. The leader now lists the sessions that block a lock wait, from the source's `performance_schema` or its own lock table, and only those end. It repeats that every 20 ms, since a write can meet a lock later.

**Cost.** A blocker ends even if the attempt is then aborted. A source that cannot list its lock waits that way, such as MySQL 5.7 or the built-in upstream, still loses all old idle transactions.

<a id="proxy-account-change-lost-after-missed-rollback"></a>

# An account change was lost after a missed rollback

Found by an independent model's test.

The gate admits transactions without a database, so REVOKE committed on the following cluster only. The statement now confirms its route first, and
the leader refuses the account statements of proxied accounts with 1290 while it follows. See [the shared cause](bugs-proxy.md#proxy-stale-read-after-missed-rollback).

**Test.** `test/repro/regression/proxy_account_change_lost_after_missed_rollback.py`, which fails on 443ddc7.

<a id="proxy-changes-counts-and-pending-state"></a>

# The proxy changed counts, and misjudged some sessions

Found by an independent model's test.

Its analysis of the text took `CAST(... AS CHAR)` for a change of the character set and `FROM DUAL` for the start of a transaction, and missed `DROP TEMPORARY TABLES` and a renamed temporary table. Those four are fixed, at no cost; the tests are in `server/proxy/effects_test.go`.

A tester then showed that `EXTRACT(... FROM ...)` also dropped a pending `SET TRANSACTION`. Ignoring every `FROM` in parentheses failed: a cutover closed sessions whose derived table had consumed the setting. A `FROM` now counts if it belongs to a query and names a table.

Three more are fixed, and tested by `test/repro/regression/proxy_changes_row_count_and_drops_savepoint.py`:

| Case | Fix |
|---|---|
| `ROW_COUNT()` after an error was 0, not -1, because of the proxy's ping | A `COM_SET_OPTION` that changes nothing follows the ping, and its EOF packet restores -1. That costs one round trip for each error. |
| With a prepared statement open, the proxy read the settings before `SET NAMES`, which replaced `FOUND_ROWS()` | It reads them before a `SQL_CALC_FOUND_ROWS` instead. That costs one round trip if a statement was prepared since. |
| A move dropped a procedure's `SAVEPOINT` from before any use of a table | MySQL does not report it, and assuming one after each `CALL` would end idle sessions. Such a session now ends with 1152 only when it names a missing savepoint. |

**Second fix.** That left the count of a plain `SELECT`, or with a preparation in between. Reading the settings at each preparation would replace the count there instead. Reading them before every `SELECT` would add a round trip to each prepared read. On MySQL 8.4 and 5.7, `SHOW VARIABLES` and `DO` replace the count too, but `SET sql_mode = @@sql_mode` keeps it, and its session tracking has the value. The proxy now reads the settings that way, so it no longer looks for `SQL_CALC_FOUND_ROWS`. That `SET` still replaces `ROW_COUNT()`, which only `EXECUTE` can observe; a session with a `PREPARE` statement therefore saves the settings before its next query or write. Test: `test/repro/regression/proxy_changes_counts_before_set_names.py`.

**Third fix.** The self-assignment sets `ROW_COUNT()` to 0, which an `EXECUTE` could read: 10 of 2,400 random statements differed from a direct connection. A cache of the settings would only have narrowed that. The proxy now omits the assignment before `EXECUTE` unless the count is 0 already. If that `EXECUTE` then changes the settings of an unsaved prepared statement, the session cannot move, and gets 1152 at the cutover.

<a id="proxy-changes-session-state"></a>

# A switch changed the state of a session

Found by an independent model's test.

- MySQL converts a literal in PREPARE to utf8mb3, so a text with supplementary characters now travels in a user variable.
- A reset forgot that the session may have set roles, which MySQL keeps.
- `performance_schema` reports `?` for such characters in a variable's name, and the seeds of `RAND()` cannot be read. Both now end the session with 1152.

**Test.** `test/repro/regression/proxy_changes_session_state.py`, which fails on 443ddc7.

<a id="proxy-drops-ignore-space"></a>

# The proxy dropped CLIENT_IGNORE_SPACE

Found by an independent model's test.

`COUNT (*)` from Node.js drivers failed through the proxy, because the node neither offered nor relayed the capability. It does both now, and adds `IGNORE_SPACE` to the
`sql_mode` of a session on the cluster, so that it also holds after a rollback. As in MySQL, a reset removes it.

**Sibling.** The source's login cut a collation of `COM_CHANGE_USER` above 255 to one byte, which named another character set. `SET NAMES` now follows such a login.

**Test.** `test/repro/regression/proxy_drops_ignore_space.py` and `proxy_truncates_change_user_collation.py`, which fail on 443ddc7.

<a id="proxy-ends-sessions-with-untransferable-state"></a>

# A switch ends some sessions that have no lock (open)

Found by a model that compared the manual with that of 443ddc7, which promised a switch without errors.

**Cause.** MySQL cannot report the seeds of `RAND()`, or set `FOUND_ROWS()` and `ROW_COUNT()`. The cluster cannot follow the source's `SYSTEM` time zone, and a read that outlasts a rollback may lack the source's writes. Continuing would give a wrong answer, so these sessions get error 1152.

The manual had narrowed its promise to sessions that can move. It has the promise again, and these cases are a known issue.

**Test.** `test/repro/open/progress/proxy_ends_sessions_with_untransferable_state.py`.

<a id="proxy-fails-movable-sessions"></a>

# A switch failed sessions that could move

Found by an independent model's test.

| Case | Fix |
|---|---|
| `COMMIT AND CHAIN`, or BEGIN in a transaction | The empty transaction is rolled back, and opened on the other side with the same statements. |
| SAVEPOINT before MySQL reports a transaction | It is waited for like one. |
| A leftover PREPARE on a dropped table | It is not moved. |
| A temporary table that a procedure dropped | After CALL or EXECUTE, the inspection decides. |
| A read that outlasts `finish` | The session keeps its inspector until it has left the source. |

One case is open, in `test/repro/open/progress/proxy_ends_sessions_after_source_restart.py`. A restarted MySQL needs the password itself
for `caching_sha2_password`. A client that logged in through the cache never sent it, and the nodes promise to keep none.

| Option | Why not |
|---|---|
| Keep the password encrypted with the source's RSA key | It is combined with one connection's nonce first, so it cannot be replayed. |
| Fill the source's cache from the hash | Only a full login fills it. |
| Ask the client again | The protocol permits that only during a login. |
| A second password, or a proxy user, on the source | It changes the application's accounts, and gives the nodes a credential for each. |

**Test.** `test/repro/regression/proxy_fails_movable_sessions.py`, which fails on 443ddc7.

<a id="proxy-loses-last-packet-of-prepared-call"></a>

# The proxy lost the last packet of a prepared CALL

Found by an independent model's test.

Without `CLIENT_DEPRECATE_EOF`, MySQL announces the OK after the OUT values only by a flag after their columns. The proxy left that packet unread, so the
client hung, or got each later answer one statement late. The response reader now follows that flag.

**Test.** `test/repro/regression/proxy_loses_last_packet_of_prepared_call.py`, which fails on 443ddc7.

<a id="proxy-misses-drop-in-other-case"></a>

# A cutover ended a session for a temporary table that it had dropped

A lead of an independent model's test. With `lower_case_table_names=1`, the proxy compared the names in `CREATE` and `DROP` exactly.
After a `DROP` that differs only in case, the inspection of the session now decides, as it does after a `CALL`.

**Test.** `test/repro/regression/proxy_misses_drop_in_other_case.py`. **Cost.** None.

<a id="proxy-move-loses-character-set-state"></a>

# A switch lost character_set_database, or refused a binary user variable

Found by an independent model's test.

**Cause.** The proxy never moved `character_set_database`, which usually follows `USE`. It moved text as `_utf8mb4 X'..'`, which both sides validate, although the client's plain literal was not.

**Fix.** The variable moves once the client has assigned it. Invalid UTF-8 moves as a plain literal under `NO_BACKSLASH_ESCAPES`. Invalid text in other multibyte character sets still ends the session with 1152, because a lead byte could hide the closing quote.

**Test.** `test/repro/regression/proxy_move_loses_character_set_state.py`. **Cost.** Two statements for each such variable.

<a id="proxy-move-resets-row-count"></a>

# A move reset ROW_COUNT()

Found by an independent model's test.

Only the bare `SELECT ROW_COUNT()` stayed on its side; other forms read the proxy's own SET. Any SELECT, SET or DO that reads diagnostics and no data now stays.
A cutover also carries both counts, for one more query on the source. MySQL cannot be given them, so after a rollback any other statement that reads a lost count gets 1152.

**Test.** `test/repro/regression/proxy_move_resets_row_count.py`, which fails on 443ddc7.

<a id="proxy-prepare-resets-row-count"></a>

# Preparing on the new side reset ROW_COUNT()

Found by an independent model's test.

The proxy prepared a statement at its first use, between two statements of the client. Statements that read diagnostics are now prepared during the move,
and the proxy's own commands on the cluster keep the counts and warnings.

**Test.** `test/repro/regression/proxy_prepare_resets_row_count.py`, which fails on 443ddc7.

<a id="proxy-runs-statements-after-kill-on-cluster"></a>

# Statements after KILL ran on the cluster

Found by an independent model's test.

A request that began with KILL went to the cluster whole, so its COMMIT got OK from the wrong session. The KILL is now split off, its OK has the flags of the
session's side, and the rest is routed as a command. A request with further statements after `TRANSLOAD` no longer counts as administrative either.

**Test.** `test/repro/regression/proxy_runs_statements_after_kill_on_cluster.py`, which fails on 443ddc7.

<a id="proxy-stale-read-after-missed-cutover"></a>

# The proxy read the source after a missed cutover

Found by an independent model's test.

The leader spares the sessions of a node that answered its drain, and an old transaction there continued under the held route for as long as a partition
lasted. Each command on the source under a held route now confirms that route, and the transaction ends with 1152 if it cannot. See [the shared cause](bugs-proxy.md#proxy-stale-read-after-missed-rollback).

**Test.** `test/repro/regression/proxy_stale_read_after_missed_cutover.py`, which fails on 443ddc7.

<a id="proxy-stale-read-after-missed-rollback"></a>

# The proxy read the cluster after a missed rollback

Found by an independent model's test.

**Symptom.** CALL, `SELECT ... INTO` and `SET @v = (SELECT ...)` returned values that the source had replaced, and a new table gave 1146.

**Cause.** The fences stop writes, not reads. The route was checked only after a successful result set outside CALL, and a forwarded
statement does not bring its node up to date.

**Fix.** Every statement that may read is checked afterward, also when it fails, with a quorum round if it was forwarded. CALL, EXECUTE, DDL
and account statements can have effects before their end, so they confirm the route first, and then simply move.

**Siblings.** Forwarded reads of a transaction; reads on the source under a held route.

**Cost.** While the proxy is enabled after a cutover, those statements take one more quorum round.

**Test.** `test/repro/regression/proxy_stale_read_after_missed_rollback.py`, which fails on 443ddc7.

<a id="finish-interrupts-session-export"></a>

# `finish` ended a session between its long read and its move

`proxy_fails_movable_sessions.py` failed once on a loaded host. `finish` waited only for running statements before it set `offline_mode`. A node needs several more round trips to export the session's state.
`finish` now waits until the nodes have closed their sessions, or until all of those have been idle for 5 s, as an unreachable node's are.
A first attempt read the idle time from `PROCESSLIST_TIME`, and still failed the test.

**Test.** `test/repro/regression/finish_interrupts_session_export.py`, which fails on 26026d2.
