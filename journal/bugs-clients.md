<a id="apply-of-small-delete-exhausts-memory"></a>

# A small DELETE needed gigabytes at its apply

Found by an independent model's test.

Stored rows lack columns that were added instantly, so every limit counted too few bytes. A transaction now encodes such an old row with its added columns, after which the spill, the 4 GiB limit and the check of disk space see its size. Such a transaction has a larger log entry.

**Test.** `test/repro/regression/apply_of_small_delete_exhausts_memory.py`.

<a id="connection-character-set-differences"></a>

# Character sets within a request and after a reset

Found by an independent model's test (`connection_character_set_differences.py`).

**Symptom.** `SET NAMES` did not apply to the rest of its request, `N'...'` was converted, and a reset restored the handshake's character set and dropped roles.

**Cause.** That of [the utf8mb3 connection](bugs-clients.md#utf8mb3-connection-corrupts-blobs).

**Fix.** The rest of a request is decoded again when a statement changes the settings. A reset acts as in MySQL.

**Test.** `testCharacterSetWithinRequest` in test/clients/character_sets_test.go, which also runs on MySQL. The script, now in test/repro/regression, has the reset.

**Cost.** None measured; no format changes.

<a id="cp932-duplicate-character-is-syntax-error"></a>

# Cp932 duplicate character is syntax error

Found by an independent model's test (`cp932_duplicate_character_is_syntax_error.py`).

**Symptom.** Trigger: a literal has a character with two codes in cp932, such as 0xEEE0 (U+9AD9 of the name Takahashi; Python's codec writes this code), in a JSON path, an alias, SEPARATOR, SHOW ... LIKE or the second statement of a routine. Result: error 1064, or 1235 for the routine.

**Cause.** An earlier fix introduced it. decodeStatements (server/text_decoder.go, f5e4ab4) adds the introducer _cp932 where the grammar allows none; after a semicolon within CREATE it also forgets the first keyword.

**Fix.** An introducer is added only where the previous token begins an operand, and never in a definition.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="cursor-repeats-rows-after-ddl"></a>

# A cursor repeated rows after DDL

Found by an independent model's test.

OPEN cleared its rows outside the body that is repeated after a schema change, so orders were billed twice. It now clears them in each attempt.

**Test.** `test/repro/regression/cursor_repeats_rows_after_ddl.py`, which fails on 443ddc7.

<a id="execute-of-call-omits-final-status"></a>

# EXECUTE of a CALL omitted the final status

Found by an independent model's test.

The server recognized `CALL` by the first keyword, so `EXECUTE` ended with the last result set. It now asks the engine, which resolves the prepared statement.
[READ ONLY transactions](bugs-clients.md#follower-read-only-transaction-loses-savepoints) had the same mistake.

**Test.** `test/repro/regression/execute_of_call_omits_final_status.py`, which fails on 443ddc7.

<a id="first-statement-ignores-handshake-character-set"></a>

# The first statement ignored the handshake's character set

Found by an independent model's test (`first_statement_ignores_handshake_character_set.py`).

**Symptom.** A binary literal in it was stored in UTF-8.

**Cause.** The collation was applied after that statement was parsed.

**Fix.** It is applied when the session opens.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="follower-call-drops-read-only-transaction"></a>

# A CALL on a follower ended a READ ONLY transaction too early

Found by an independent model's test of [an earlier fix](bugs-clients.md#follower-call-writes-in-read-only-transaction), which caused it.

**Cause.** The follower predicted that a procedure starts with a commit, and ended the transaction first. A failing declaration or argument made that untrue, and later writes committed.

**Fix.** The leader opens a READ ONLY transaction too, runs the procedure, and reports whether that transaction is still open. The follower keeps its snapshot exactly then.

**Test.** `test/repro/regression/follower_call_drops_read_only_transaction.py`, with `COMMIT` as well as `START TRANSACTION`, and with and without a snapshot.

**Cost.** One more round trip for such a call. A leader of 443ddc7 does not report, so the snapshot then ends.

<a id="follower-call-writes-in-read-only-transaction"></a>

# A procedure wrote in a READ ONLY transaction through a follower

Found by an independent model's test.

The follower [ended the transaction before it forwarded the CALL](bugs-clients.md#follower-read-only-transaction-loses-savepoints), so the procedure's `START TRANSACTION` had nothing to inherit from.
The access mode and isolation level now travel with the session.

**Test.** `test/repro/regression/follower_call_writes_in_read_only_transaction.py`, which fails without the fix.

<a id="follower-first-read-of-replaced-view-fails"></a>

# Through a follower, a first read of a replaced view got error 1412

Found by an independent model's test.

The leader did not know which views and functions the follower had read, so it assumed all.

**Fix.** Each forwarded request names those that the follower has read since the last one. For a follower of an earlier release the leader still assumes all. A follower that meets a replaced object forwards the read, now also from inside a stored function, unless it has produced a row.

Asking for the follower's [metadata locks](bugs-writes.md#reads-take-no-metadata-lock) instead was rejected without a trial: they end early at `CALL` and `ROLLBACK TO SAVEPOINT`, so a repeated read could silently return other rows.

**Cost.** One byte in each forwarded request, and the names.

**Test.** `TestPlainReadsTakeMetadataLocks/shared_snapshot/replaced_object`.

**What failed.** At first the follower kept the metadata locks of the read that it forwarded. The leader took them for an earlier read, and answered from a table that a view had replaced. `test/repro/regression/repeated_read_after_ddl.py` caught that.

<a id="follower-function-leaks-session-setting"></a>

# A function on a follower leaked a session setting

Found by an independent model's test.

`SET @r = f()` ran on the follower up to its first write, with `foreign_key_checks` already off, and was then repeated on the leader. `runPlan` now checks
the placement of every query before it starts, and counts named locks too. A statement that is repeated, also after a schema change, gets its session variables restored.

**Test.** `test/repro/regression/follower_function_leaks_session_setting.py`, which fails on 443ddc7.

<a id="follower-load-data-ignores-kill"></a>

# LOAD DATA through a follower ignored KILL

Found by an independent model's test.

While the statement waited for a lock, its file filled the link, and the cancellation could not overtake it. Neither could the end of the link after `KILL CONNECTION` or a disconnect.
During an upload, the follower now cancels through the service that `KILL` uses between nodes, and waits for that before the next statement.

**Cost.** A leader of 443ddc7 ignores the request.

**Test.** `test/repro/regression/follower_load_data_ignores_kill.py`, which fails on 443ddc7.

<a id="follower-prepare-misses-temporary-table"></a>

# A follower prepared statements without the temporary tables

Found by an independent model's test.

It described each statement in its own session, which lacks them, and answered 1146 or with a hidden table's columns. The leader now reports whether the session has any,
and then describes for `COM_STMT_PREPARE` and `COM_FIELD_LIST`. A leader of 443ddc7 would execute such a request. It never reports temporary tables, so it gets none.

**Test.** `test/repro/regression/follower_prepare_misses_temporary_table.py`, which fails on 443ddc7.

<a id="follower-read-only-transaction-loses-savepoints"></a>

# A READ ONLY transaction on a follower lost its savepoints

Found by an independent model's test.

Its first lock replaced it with a new transaction on the leader. The savepoints are now set there too.

The follower also recognized an implicit commit by the first keyword, so prepared DDL got 1290. `StartsWithCommit` now resolves `EXECUTE`, and looks at the first statement of a procedure.
Running such a procedure in the second, remote transaction was rejected: if it left its own transaction open, the client's `COMMIT` would end only the local one.

**Test.** `test/repro/regression/follower_read_only_transaction_loses_savepoints.py`, which fails on 443ddc7.

<a id="follower-reset-answers-before-unlock"></a>

# A reset on a follower returned before its locks were released

Found by an independent model's test.

The follower only closed the link, so the same connection could find its own lock taken. If the session on the leader holds anything, the follower now sends an empty request
and waits until the leader closes the link. A leader of 443ddc7 cannot decode that request, and also ends the session before it closes. `COM_CHANGE_USER` shares the path.

**Cost.** One round trip for such a reset.

**Test.** `test/repro/regression/follower_reset_answers_before_unlock.py`, which fails on 443ddc7.

<a id="follower-session-differences"></a>

# Two statements failed only on a follower

Found by an independent model's test.

`SET insert_id = DEFAULT` stored a value that the leader could not import, so each write got 1180. It now gets MySQL's error 1230. `TestDefaultsMoveBetweenNodes` checks every other variable.

A procedure that started its own transaction within a READ ONLY one got 1213. It [now runs on the leader](bugs-clients.md#follower-read-only-transaction-loses-savepoints) if that is its first step,
and otherwise gets the documented 1235.

**Test.** `test/repro/regression/follower_session_differences.py`, which fails on 443ddc7.

<a id="follower-snapshot-pins-full-disk"></a>

# A follower's view of a transaction pinned a full disk

Found by an independent model's test.

A follower keeps a view for each transaction that is open on the leader. `KillOldSnapshots` saw only local transactions, so DROP freed nothing there. It now closes those connections too.

**Test.** `test/repro/full_disk/follower_snapshot_pins_full_disk.py`.

<a id="greeting-ignores-server-character-set"></a>

# The greeting ignored the server's character set

Found by an independent model's test (`greeting_ignores_server_character_set.py`).

**Symptom.** PHP's driver takes its character set from the greeting, so the application of a latin1 server read and stored corrupt text.

**Cause.** The greeting had a constant.

**Fix.** It has the global `collation_server`.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="greeting-omits-no-backslash-escapes"></a>

# The greeting omitted NO_BACKSLASH_ESCAPES

Found by an independent model's test (`greeting_omits_no_backslash_escapes.py`).

**Symptom.** A driver escaped its first statement with backslashes, which changed values or ran them as SQL.

**Cause.** The greeting had constant status flags.

**Fix.** They follow the global `sql_mode` and `autocommit`.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="handler-catches-speculation-budget"></a>

# A handler caught the speculation budget

Found by an independent model's test.

A function's scans were charged to its caller's speculative plan, and the internal error ran its handler, which returned a default. Nested statements now
suspend the budget, so a speculation does not count their cost. The other internal errors that reached handlers are in [the entry on 1180](bugs-proxy.md#call-reports-not-executed-after-commit).

**Test.** `test/repro/regression/handler_catches_speculation_budget.py`, which fails on 443ddc7.

<a id="handshake-character-set-ignored"></a>

# A handshake with gbk silently got utf8mb4

Found by an independent model's test (`handshake_character_set_ignored.py`).

**Symptom.** Text was stored wrongly, and an escaped value could run as SQL.

**Cause.** A collation that Transload lacks was treated like one that MySQL does not know.

**Fix.** Such a login gets error 1235, as `SET NAMES gbk` does. If only the collation is missing, the default one of its character set is used.

**Test.** The script, now in test/repro/regression.

**Cost.** Clients that name big5, gbk, gb18030 or tis620 must select another character set.

<a id="isolated-node-uses-stale-default"></a>

# A partitioned node gave sessions outdated defaults

Found by an independent model's test.

`SET time_zone = DEFAULT` read the node's own state. It now reads as `SELECT @@global.time_zone` does outside a transaction, and gets 1290 without a quorum.

**Siblings.** A login and `COM_RESET_CONNECTION` inherited outdated values too. Both must work without a quorum, so such a session updates the variables that it has not
assigned at its first statement on a current node. If `autocommit` or the quoting mode changes, to which its driver has adapted, it ends with 1290.

**Cost.** A read index for each reset and each such `SET`.

**Test.** `test/repro/regression/isolated_node_uses_stale_default.py`, which fails on 443ddc7.

<a id="joined-update-keeps-keys-in-memory"></a>

# A joined UPDATE kept its keys in memory

Found by an independent model's test.

**Symptom.** 800,000 long keys took more than twice the memory budget.

**Cause.** The set of written rows had no reservation.

**Fix.** The spilling `Distinct` operator removes repeated rows. The set remains, with a reservation, for two aliases of one table and for rows that a trigger moves.

**Siblings.** `DELETE`, and several targets.

**Test.** `TestJoinedWritesSpillOrChargeTheirKeys`.

**Cost.** A very large update through two aliases of one table gets error 3170.

<a id="json-column-ignores-result-character-set"></a>

# A JSON column ignored character_set_results

Found by an independent model's test (`json_column_ignores_result_character_set.py`).

**Symptom.** A latin1 client read UTF-8, and corrupted the text when it wrote it back.

**Cause.** A stored type without a collation was never converted.

**Fix.** JSON is converted from utf8mb4.

**Test.** `testCharacterSetWithinRequest` in test/clients/character_sets_test.go, which also runs on MySQL.

**Cost.** None measured; no format changes.

<a id="json-read-ignores-kill"></a>

# The query for the types of a large document ignored KILL

Found by an independent model's test.

JSON_EXTRACT with wildcards expands a document in one call, so DDL waited seconds behind it. On MySQL 5.7 the listing is cubic, and was limited to 4,096 values.

`scan/json_large.go` now selects the types of a large document by their paths, in short queries between which the metadata lock is released. Such a document is sent twice. For a table that one connection reads, see [the sibling](bugs-load.md#mysql57-keyless-json-stops-load).

**Test.** `test/repro/regression/json_read_ignores_kill.py`.

<a id="json-table-keeps-whole-document-in-memory"></a>

# JSON_TABLE kept whole documents in memory

Found by an independent model's test.

**Symptom.** Sorting 1 MB of short JSON values took over 800 MiB.

**Cause.** Each value pointed into its document.

**Fix.** A JSON column of `JSON_TABLE` is copied.

**Siblings.** Columns of other types were already copied.

**Test.** The script, now in test/repro/regression.

**Cost.** No format changes. Speed was not measured.

<a id="known-wrong-metadata"></a>

# Metadata differed from MySQL's

Found by an independent model's test (`known_wrong_metadata.py`). Each difference was an omission.

| Case | Fix |
|---|---|
| `VIEW_DEFINITION` had the creator's text. | One query block on base tables is printed as MySQL prints it. Any construct that the printer lacks selects the earlier, equivalent text. |
| A user variable's name was in lowercase. | It keeps the spelling of its first assignment, also when the session moves. |
| `CHECK PARTITION` accepted any name in a table with subpartitions. | It compares their explicit and generated names. |
| Warning 3135 was missing, and `FOR CHANNEL` got 1064. | Both follow MySQL. |
| `COLUMN_KEY` preferred `UNI`. | The first unique index that starts with the column decides. |
| `AUTO_INCREMENT` of a new table was 1. | It is NULL until the node runs a query on that table or a newer one. That approximates InnoDB, which sets the counter when it opens the table. |

**Rejected.** Refusing `VIEW_DEFINITION` would break schema tools. A printer for every construct would have to repeat MySQL's rewrites, and a mistake would change a view that a tool creates again from that text.

**Test.** metadata_details.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Listing a view may parse it twice.

<a id="large-statement-exceeds-memory-budget"></a>

# One large statement took several times the memory budget

Found by an independent model's test, as a case of `sessions_exceed_memory_budget.py`: an INSERT of 60 MB took 680 to 960 MiB with `--memory=256MiB`.

**Cause.** The packet, the literal, the row, the log entry and the binlog each hold a copy, and only `max_allowed_packet` bounded the statement.

**Fix.** A packet beyond an eighth of the budget gets error 1153 while it is read. Nodes with 512 MiB or more keep MySQL's default of 64 MiB.
The copies remain, so a statement near that limit can still pass the budget, as docs/guide/operations.md says of rows of many megabytes.

**Test.** `test/repro/regression/large_statement_exceeds_memory_budget.py`. **Cost.** The refusal closes the connection. A literal of that size already got error 3170, but only after the copies.

<a id="latin1-program-literal-is-reencoded"></a>

# Literals with an introducer changed in a latin1 client's programs

Found by a tester, on real processes.

**Symptom.** After the cutover, a trigger stored C3BF for `_binary'\xff'`.

**Cause.** The load and the stream converted the body of a view or program to UTF-8, although an introducer labels the client's bytes.

**Fix.** Such a string becomes a hexadecimal literal before the conversion.

**Test.** `TestProgramsOfOtherClientCharacterSets`.

**Cost.** SHOW CREATE prints the hexadecimal form.

<a id="latin1-view-column-is-renamed"></a>

# A latin1 client's view got another column name

Found by an independent model's test (`latin1_view_column_is_renamed.py`).

**Cause.** The fix for re-encoded literals rewrites `_latin1'é'` as a hexadecimal literal, and an item without an alias is named after its text.

**Fix.** The load and the stream parse each select list before and after that rewrite, and add an alias where the names differ.

**Siblings.** Procedures, subqueries and derived tables are covered. A client's own query lost the bytes of such a name that were not UTF-8; they are now converted from the introducer's character set.

**Limits.** In a procedure, such an item still gets another name if it is repeated or longer than 64 characters.

**Test.** `test/repro/regression/latin1_view_column_is_renamed.py`.

**Cost.** None measured.

<a id="load-data-latin1-corrupts-blobs"></a>

# LOAD DATA in latin1 corrupted binary columns

Found by an independent model's test (`load_data_latin1_corrupts_blobs.py`).

**Symptom.** Each byte above 0x7F was stored in UTF-8.

**Cause.** Every field was converted to utf8mb4 first.

**Fix.** A field keeps the file's character set, and its column converts it.

**Test.** test/repro/regression/load_data_matches_mysql.py compares 600 seeded files and formats with MySQL.

**Cost.** None measured; no format changes.

<a id="local-read-goes-back-after-call"></a>

# A local read went back after CALL

Found by an independent model's test.

The procedure ran on the leader. [The same bug after a transaction](bugs-clients.md#local-read-goes-back-after-transaction) has the fix.

**Test.** `test/repro/regression/local_read_goes_back_after_call.py`, which fails on 443ddc7.

<a id="local-read-goes-back-after-transaction"></a>

# A local read went back after a transaction

Found by an independent model's test.

A session with local reads ran its transaction on the leader, and its next read on a follower that had not applied that state.

After the leader has returned rows or variables to such a session, the follower now runs a read index, outside any transaction and before it answers. If that takes over 100 ms, the session's
next local statement does it. Waiting only at the next read was rejected: a partition in between would refuse a read that needs no quorum. The leader's index in
the response would not work with a leader of 443ddc7.

**Cost.** One round trip for each such transaction or `CALL`. A session whose node loses its quorum in that moment gets 1290 until it returns.

**Test.** `test/repro/regression/local_read_goes_back_after_transaction.py`, which fails on 443ddc7.

<a id="locks-on-long-keys-exceed-budget"></a>

# Locks on long keys exceeded the budget

Found by an independent model's test.

Locks spilled by count alone. Each 128 bytes of a row's or an index entry's key now count as one more lock, so such transactions spill earlier.

**Test.** `test/repro/regression/locks_on_long_keys_exceed_budget.py`, which fails on 443ddc7.

<a id="long-expression-ignores-kill"></a>

# Long expressions ignored KILL

Found by an independent model's test (`long_expression_ignores_kill.py`).

**Symptom.** `JSON_OVERLAPS` of two large arrays ran for minutes, and 40 nested row `IN` lists did not finish binding.

**Cause.** The first compared all pairs. The second repeats its left operand for each member.

**Fix.** `JSON_OVERLAPS` sorts the shorter array. Nested lists count toward the limit on expanded nodes, beyond which they get error 1235.

**Siblings.** `JSON_CONTAINS`, `JSON_SEARCH` and `LOCATE` check for cancellation.

**Test.** The script, now in test/repro/regression. Also `TestTimeoutInterruptsQuadraticFunctions`.

**Cost.** No format changes. Speed was not measured.

## LIKE, JSON schemas and binding

**Symptom.** One match of `LIKE`, `JSON_SCHEMA_VALID`, and the binding of thousands of aggregates or windows ignored `KILL`.

**Cause.** The libraries have no cancellation, and the binder had no check.

**Fix.** The statement waits for a goroutine that calls the library. The binder checks at each aggregate or window.

**Siblings.** With a timeout of 0.2 s, each of the four ended within 0.3 s.

**Test.** `TestTimeoutInterruptsQuadraticFunctions`, for `LIKE`.

**Cost.** The canceled call uses a processor until it finishes.

<a id="memory-shares-exceed-budget-together"></a>

# The shares of the memory budget exceed it together

Found by a model that checked the manual's shares, which add up to more than the whole.

User variables, open transactions and prepared statements [each have a limit](bugs-clients.md#sessions-exceed-memory-budget), but no common one. With 80 sessions that use all three on an empty node with 256 MiB, the peak was 275 MiB, and 312 MiB on 443ddc7, which had no such limits.

**Fix.** Those shares and the running statements draw from one `memorybudget.Budget`, which is as large as the largest share. The peak is now 205 MiB.
Smaller shares would have rejected workloads that use only one. Idle sessions cannot take the last eighth from running statements.

Counting every user of memory exactly is not feasible: the catalog, connections and a load have no counter. The block cache therefore follows the live heap that the collector measures.
It gives up as much as exceeds four fifths of the heap's limit, and at most half of its size. Commands in transit still have their own limit of 256 MiB.

**Test.** `test/repro/regression/memory_shares_exceed_budget_together.py`.

<a id="multibyte-connection-corrupts-binary-literal"></a>

# A multibyte connection changed _binary literals

Found by an independent model's test (`multibyte_connection_corrupts_binary_literal.py`).

**Symptom.** They were stored in UTF-8, or got error 1300.

**Cause.** That of [the utf8mb3 connection](bugs-clients.md#utf8mb3-connection-corrupts-blobs).

**Fix.** The same.

**Test.** `testClientBytesAreKept` in test/clients/character_sets_test.go, which also runs on MySQL.

**Cost.** None measured; no format changes.

<a id="one-large-statement-takes-all-packet-memory"></a>

# One large statement took all packet memory

Found by an independent model's test.

A command of 16 MiB or more reserved `max_allowed_packet` until it ended, so others got 1041. Each frame now reserves its own size.

Commands that hold one frame and wait for the next could wait for each other, so one at a time may exceed the limit. Reserving bytes as they arrive was rejected: many uploads
would fill the limit with parts, and then finish one by one.

**Cost.** The bound is 256 MiB plus one command.

**Test.** `test/repro/regression/one_large_statement_takes_all_packet_memory.py`, which fails on 443ddc7.

<a id="out-parameters-sent-without-capability"></a>

# OUT values went to clients that did not ask for them

Found by an independent model's test.

A prepared `CALL` always sent their result set, which broke PHP's connection. It now requires `CLIENT_PS_MULTI_RESULTS`, as MySQL does. The leader encodes a
forwarded result with the client's capabilities, so followers agree. The sibling was [`CLIENT_IGNORE_SPACE`](bugs-proxy.md#proxy-drops-ignore-space).

**Test.** `test/repro/regression/out_parameters_sent_without_capability.py`, which fails on 443ddc7.

<a id="ping-does-not-reset-wait-timeout"></a>

# Timeouts did not measure a socket's progress

Found by an independent model's test.

The watchdog saw only statements and whole writes. A connection that only pinged was closed after `wait_timeout`, a slow reader of one large row after `net_write_timeout`, and a stalled upload never.

The socket now records what its connection waits for, a command, a read or a write, and counts each transfer. Each wait has its own timeout. `net_read_timeout` is migrated, and follows a proxied session.

**Cost.** Writes go out in pieces of 64 KiB. An upload that stalls for 30 s ends, as in MySQL.

**Test.** `test/repro/regression/ping_does_not_reset_wait_timeout.py`, which fails on 443ddc7.

<a id="prepared-result-differences"></a>

# Prepared results had another number and other lengths

Found by an independent model's test.

- A `UNION` did not round a `FLOAT(7, 2)` to the scale of its `DOUBLE` column. The text protocol hid that. The conversion now rounds, so comparisons and `DISTINCT` agree with MySQL too.
- `MAX` of a `BOOL` kept the length 1, which drivers map to Boolean. Computed columns, also subqueries and window functions, now have the full length.
  With `GROUP BY`, MySQL 8.4.2 reported 1 for a plan with a temporary table; that is not reproduced.
- MySQL reports the length 1 for `TINYINT(1) UNSIGNED`, although `SHOW CREATE TABLE` omits it. The catalog now keeps it.

**Cost.** Such a column needs entry version 8; DDL during a rolling upgrade omits the width. A load cannot learn it from a source that does not print it.

**Test.** `test/repro/regression/prepared_result_differences.py`, which fails on 443ddc7.

<a id="prepared-show-has-no-columns"></a>

# A prepared SHOW had no columns

Found by an independent model's test.

`Describe` handled only queries, so PHP's `bind_result()` failed. It now describes the query behind each listing. MySQL reports no columns for `SHOW CREATE`, `SHOW GRANTS`,
`SHOW PROCESSLIST`, `EXPLAIN` or `ANALYZE` either.

**Test.** `test/repro/regression/prepared_show_has_no_columns.py`, which fails on 443ddc7.

<a id="prepared-statements-exhaust-memory"></a>

# Prepared statements exhausted memory

Found by an independent model's test.

Only their text was limited, while each keeps a syntax tree that is 50 times larger. The handles of a node, also those of SQL's `PREPARE`, now have an eighth of `--memory`.
A tree that handles share counts once, or a large pool with the same statements would be refused.

**Cost.** Error 1461 comes earlier on a small node.

**Test.** `test/repro/regression/prepared_statements_exhaust_memory.py`, which fails on 443ddc7.

<a id="result-metadata-differences"></a>

# Column definitions differed from MySQL's

Found by an independent model's test.

- The original name and table came from the stored column, so JDBC gave two columns of a join view the same name. They are now the name in the view or derived table, and the view.
- `character_set_results = binary` was treated as `NULL`. It now marks text as binary.
- MySQL stores a `DATETIME` parameter in a string column without its fraction. So does the cluster now, and for the siblings `TIME` and `TIMESTAMP`.

MySQL also gives an original name to the columns of its temporary tables, such as those of a `UNION`. That depends on its plan and is not reproduced.

**Test.** `test/repro/regression/result_metadata_differences.py`, which fails on 443ddc7.

<a id="server-side-cursor-is-not-opened"></a>

# mysqli with a cursor reports "Commands out of sync"

Open. An independent model's lead, confirmed with PHP 8.2 against MySQL 8.4.

A node answers a request for a server-side cursor with the complete result. mysqli then buffers it at the first `fetch`, `store_result` or `get_result`, so those work, and so do other statements inside the loop. Only a statement between `execute` and that first call fails, in the client, and it is not sent.

No fix was tried: a cursor is a new feature, with results that are kept on the node under a memory budget and that the proxy would have to move at a switch.

**Test.** `test/repro/open/limits/server_side_cursor_is_not_opened.py`.

<a id="sessions-exceed-memory-budget"></a>

# Many sessions together exceeded the memory budget

Found by an independent model's test.

**Cause.** User variables, and the first 2 MiB of a transaction, were bounded for a session but not for a node.

**Fix.** Each has a share of the budget, beyond which a statement gets error 3170. The first 16 KiB of variables and 32 KiB of changes are always granted, so large sessions do not fail small ones. Moving small transactions to disk would not help: a temporary database also takes 2 MiB.
With 256 MiB, the peaks fell from 970 and 600 MiB to 199 and 212 MiB.

**Test.** `test/repro/regression/sessions_exceed_memory_budget.py`. Its third case, one huge statement, is now `large_statement_exceeds_memory_budget.py`.

**Cost.** The new refusals. The smallest node admits 65 large transactions at once.

<a id="set-names-corrupts-mysql2-text"></a>

# After SET NAMES, mysql2 3.11 keeps its old encoding

Found by an independent model's test.

**Symptom.** After `SET NAMES latin1`, that driver stored doubly encoded text.

**Cause.** It learns `character_set_client` only from the session state in an OK packet. A node sent none, and the proxy removed the source's.

**Fix.** Nodes offer `CLIENT_SESSION_TRACK`. Reporting one variable was rejected, because a driver that sees the capability may rely on reports of the database and of
the variables that it lists. So the client's own node reports both, by comparing the session with its state at the last report. Messages between nodes are unchanged.
The proxy relays all of the source's reports of these two kinds.

An exact copy of MySQL 8.4 would break `SET NAMES utf8`: that driver loses its connection at the name `utf8mb3`. `character_set_client` is reported as `utf8`, as in 5.7.

**Test.** `testSessionTracking` and `TestSessionTrackingThroughTheProxy` fail without the fix. mysql2 3.11.5 also ran by hand through a cutover and a rollback,
and on a follower of a 443ddc7 leader. A 443ddc7 follower keeps the bug until its upgrade.

**Cost and limits.** One comparison of the session's assigned variables per OK packet after a change of state. An assignment of the current value is not reported
if a follower forwards it, nor is `USE` of the current database.

<a id="shared-window-cte-exceeds-memory"></a>

# Shared window cte exceeds memory

Found by an independent model's test (`shared_window_cte_exceeds_memory.py`).

**Symptom.** Trigger: SELECT *, ROW_NUMBER() in a CTE over 300 MB of rows, on a node with --memory=1GiB. The query never uses the wide column. Result: error 3170 (which LIMIT-2 allows for a large statement). On 200,000 narrower rows, the second query takes 1.2 s instead of 3 ms.

**Cause.** An earlier fix introduced it. Derived.IsStoredOnce (3000eaf) now covers windows; the stored result keeps all columns and rows, and does not spill.

**Fix.** The stored result has only the columns that some reference reads. It still does not spill.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="short-statements-exhaust-memory"></a>

# Short statements exhausted memory

Found by an independent model's test (`short_statements_exhaust_memory.py`).

**Symptom.** `JSON_SEARCH`, `REGEXP_REPLACE` and a recursive procedure took gigabytes.

**Cause.** The sum of the paths, the expansion of one match, and the variables of programs were not charged.

**Fix.** Each is charged. An invocation has its own account, because its variables outlive each statement. `JSON_SEARCH` with `'one'` and no path keeps only its first match.

**Siblings.** Parameters are charged like local variables.

**Test.** The script, now in test/repro/regression.

**Cost.** No format changes. Speed was not measured.

<a id="sjis-character-becomes-escape"></a>

# A fullwidth backslash acted as the escape character

Found by an independent model's test (`sjis_character_becomes_escape.py`).

**Symptom.** On a sjis or ujis connection an escaped value was changed, or ran as SQL.

**Cause.** That of [the utf8mb3 connection](bugs-clients.md#utf8mb3-connection-corrupts-blobs).

**Fix.** The same: literals are found and unescaped before any conversion.

**Test.** `testClientBytesAreKept` in test/clients/character_sets_test.go, which also runs on MySQL.

**Cost.** None measured; no format changes.

<a id="sjis-default-changes-bytes"></a>

# A loaded default changed its bytes

Found by an independent model's test.

SHOW CREATE TABLE prints defaults in UTF-8, so the sjis default x'815f' became x'5c', which a MINIMAL insert then stored. `source/defaults.go` now reads the bytes of each default in such a character set, and of each that contains a question mark, on every version. That costs one query for each.

**Test.** `TestStatementsWhoseTextIsNotEnough`.

<a id="slow-reader-of-large-row-is-closed"></a>

# A slow reader of a large row was closed

Found by an independent model's test.

One write of up to 16 MiB showed no progress. [The timeouts](bugs-clients.md#ping-does-not-reset-wait-timeout) now measure it.

**Test.** `test/repro/regression/slow_reader_of_large_row_is_closed.py`, which fails on 443ddc7.

<a id="stalled-packets-block-large-statements"></a>

# Stalled packets blocked large statements

Found by an independent model's test.

Four headers reserved all packet memory for 8 hours. A header now [reserves one frame](bugs-clients.md#one-large-statement-takes-all-packet-memory), until [`net_read_timeout`](bugs-clients.md#ping-does-not-reset-wait-timeout).

**Test.** `test/repro/regression/stalled_packets_block_large_statements.py`, which fails on 443ddc7.

<a id="stalled-upload-keeps-locks"></a>

# A stalled upload kept its locks

Found by an independent model's test.

`net_read_timeout` had no effect. [The timeouts](bugs-clients.md#ping-does-not-reset-wait-timeout) now measure progress.

**Test.** `test/repro/regression/stalled_upload_keeps_locks.py`, which fails on 443ddc7.

<a id="substring-keeps-whole-value-in-memory"></a>

# A substring kept its whole source in memory

Found by an independent model's test (`substring_keeps_whole_value_in_memory.py`).

**Symptom.** Buffering `LEFT(body, 10)` or a JSON member took as much memory as the table.

**Cause.** The result aliased its operand, but only its own size was charged.

**Fix.** `Call.Eval` copies a string or JSON result that is less than half of its large operands.

**Siblings.** The rule covers every built-in function.

**Test.** The script, now in test/repro/regression.

**Cost.** One copy of such a result, not measured. No format changes.

<a id="temporary-table-indexes-exceed-budget"></a>

# The indexes of a temporary table were not counted

Found by an independent model's test: 30 indexes on long values took the node past 1.5 times `--memory`.

**Cause and fix.** An entry was charged as two primary keys. It is now charged by its encoded length.

**Test.** `test/repro/regression/temporary_table_indexes_exceed_budget.py`.

**Cost.** Each entry of a temporary table is encoded once more. Such tables get error 1114 earlier.

<a id="utf8mb3-connection-corrupts-blobs"></a>

# A utf8mb3 connection corrupted binary data

Found by an independent model's test (`utf8mb3_connection_corrupts_blobs.py`).

**Symptom.** Each byte that is not UTF-8 was stored as `?`.

**Cause.** Text went from the client's character set to UTF-8 before it was scanned, and from there to the connection's, ignoring any loss. MySQL scans the client's bytes, and converts only between different character sets.

**Fix.** Nothing is converted to utf8mb3. For other character sets, server/text_decoder.go scans the client's bytes, and checks that each literal and parameter survives the round trip; if not, it keeps its bytes under an introducer. Siblings found and fixed: user variables, `EXECUTE ... USING`, and the unassigned bytes of single-byte character sets.

**Test.** `testClientBytesAreKept` in test/clients/character_sets_test.go, which also runs on MySQL.

**Cost.** Non-ASCII text outside UTF-8 is converted once more. During a rolling upgrade, an old leader still converts as before.

<a id="utf8mb3-connection-corrupts-emoji-in-json"></a>

# Utf8mb3 connection corrupts emoji in json

Found by an independent model's test (`utf8mb3_connection_corrupts_emoji_in_json.py`).

**Symptom.** Trigger: SET NAMES utf8, and a four-byte character in a JSON literal or an argument of JSON_OBJECT, in strict mode. Result: the write is acknowledged and stores four question marks.

**Cause.** ConvertClientText (f5e4ab4) keeps the bytes, but they are then transcoded from utf8mb3 for JSON; MySQL takes utf8mb3 text as utf8mb4 unchanged.

**Fix.** Valid UTF-8 in a utf8mb3 string is taken unchanged.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
