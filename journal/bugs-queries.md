<a id="ascii-column-accepts-other-bytes"></a>

# An ascii column accepts other bytes

Found by an independent model's test. Open.

**Symptom.** `x'41FF'` is stored, as in MySQL 5.7 and 8.0.21. MySQL 8.4 reports error 1366.

**Cause.** Every byte counts as valid in a single-byte character set.

**What failed.** Checking each binary string caused two worse bugs, and was undone. A copy of a `BLOB` column into `TEXT`, which MySQL does not check, was
truncated (`blob_copy_to_ascii_text_is_truncated.py`). A dump of an older source no longer loaded (`dump_with_non_ascii_byte_stops_load.py`).

**Test.** test/repro/open/answers/remaining_query_differences.py. parameter_contexts.txt in internal/sql/engine/testdata has the copy.

**Later.** [Closed](parameter-types-and-mysql-version.md), with other tests.

<a id="binary-expression-default-gets-1300"></a>

# A binary expression default got error 1300

Found by an independent model's test (`binary-expression-default-gets-1300.py`), as Django sends it.

**Symptom.** `ADD COLUMN b BLOB DEFAULT ('<bytes>')` failed if the bytes were not UTF-8.

**Cause.** The stored expression gave the literal the connection's introducer, which is validated.

**Fix.** It gets `_binary`, also in checks and generated columns.

**Test.** `TestExpressionDefaultMayHaveBinaryData` in internal/sql/engine.

**Cost.** None.

<a id="binary-parameter-equals-empty-string"></a>

# Binary data in a string parameter equalled the empty string

Found by an independent model's test.

go-sql-driver sends `[]byte` as text, so `NULLIF(?, '')` stored NULL for a PNG. Comparisons with PAD SPACE use index keys, which end at the first malformed byte. In UTF-8 collations other than UCA's, MySQL compares the rest as bytes.

**Fix.** If the keys are equal, `CompareStrings` compares the malformed remainders. Keys are unchanged, because stored ones could depend on them; sorting, grouping and index lookups still ignore a remainder.

**Cost.** A validation of strings that are equal but not identical.

**Test.** `TestMalformedTextDiffersFromItsValidPrefix`.

<a id="cached-user-variable-keeps-earlier-type"></a>

# A cached user variable kept its earlier type

Found by an independent model's test (`cached_user_variable_keeps_earlier_type.py`).

**Symptom.** A repeated `DELETE ... WHERE column = @v` on a table with a cascade deleted other rows.

**Cause.** [An earlier fix](bugs-writes.md#insert-select-rereads-constant-condition) hid the variable from the planner, so the shared plan did not depend on its type.

**Fix.** The variable is recorded before it is cached.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="condition-fails-on-excluded-rows"></a>

# A condition failed on excluded rows

Found by an independent model's test (`condition_fails_on_excluded_rows.py`).

**Symptom.** Reads of a key-value table got 3141 or 1690 for rows outside the result.

**Cause.** Conditions moved before the subquery or join that guards them.

**Fix.** A condition that parses a text column as JSON, or subtracts from an unsigned one, keeps its position among subqueries and is tested after the joins, unless its table has a functional index.

**Test.** guarded_conditions.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Such a condition is evaluated twice in a join; see [the slow join](bugs-queries.md#json-filter-after-join-is-quadratic).

<a id="constant-before-in-subquery-is-not-cached"></a>

# The left operand of IN (subquery) was evaluated for each row

Found by an independent model's test. No release had this regression.

**Symptom.** `INSERT ... SELECT ... WHERE @batch IN (SELECT ...)` wrote 2 rows instead of 4 if a trigger assigned `@batch`. A `DETERMINISTIC` function had the same effect.

**Cause.** `newCachedConstant` skipped the whole predicate.

**Fix.** `cacheQuantifiedOperand` caches the operand. Where MySQL runs a single-table statement, it does so only for a predicate without columns and stored functions.

**Siblings.** 160 combinations of statement, operand and `IN`, `NOT IN`, `ANY` or `ALL` equal MySQL 8.4.

**What failed.** Caching the operand like any other left 20 of them wrong.

**Test.** cached_quantified_operands.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

<a id="cte-references-see-different-rows"></a>

# References to one CTE saw different rows

Found by an independent model's test (`cte_references_see_different_rows.py`).

**Symptom.** The self-join of a CTE with LIMIT had 3 of 100 rows.

**Cause.** Each reference had its own plan, and so its own choice among ties.

**Fix.** `Derived.IsStoredOnce`: a CTE with several references and a LIMIT, window or `ANY_VALUE` is evaluated once. A grouped CTE that selects an ungrouped column without `ANY_VALUE` is not covered.

**Test.** stored_results.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Such a CTE is held in memory, and conditions are not pushed into it.

<a id="device-error-on-sort-file-gives-1105"></a>

# An I/O error on a sort file gave error 1105

A reviewing model's lead. A corrupt temporary file rolled the transaction back with the documented 1213, but `EIO` and `EROFS` had no error number. Both now get the same treatment.

**Test.** `TestDeviceErrorOnATemporaryFileRollsTheTransactionBack`. **Cost.** None.

<a id="drizzle-relation-order-is-dropped"></a>

# Drizzle's relations lost their order

Found by an independent model's test (`drizzle_relation_order_is_dropped.py`).

**Symptom.** "The latest two" returned the oldest.

**Cause.** An unread window was removed with its sort, on which that ORM relies.

**Fix.** The sort of the last window stays.

**Test.** view_order.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** A sort for an unread ordered window.

<a id="emoji-literal-matches-other-rows"></a>

# An emoji ended a utf8mb3 comparison

Found by an independent model's test.

**Symptom.** `name = 'bob😀'` matched, and deleted, `'bob'`.

**Cause.** An earlier fix keeps the bytes of such a literal, and its weights ended at the first invalid one.

**Fix.** Those bytes get weights above every character. No column can store them, so no stored key changes.

**Siblings.** Indexes, prefixes, `IN`, ranges and utf8mb3_bin. Under utf8mb3_unicode_ci, MySQL matches `'bob'` too.

**Test.** four_byte_operands.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

<a id="empty-appends-queue-without-bound"></a>

# A stalled disk queued responses without a bound

Found by an independent model's reading, and shown only in one process.

A leader repeats an append at each heartbeat until the follower answers, and the follower queues each answer behind its pending sync. On a stalled or full disk the queue grew by 20 messages a second.

**Fix.** A follower drops appends while 8,192 messages wait for its disk. The leader repeats them. It costs nothing below that length, which is eight times the flow control's window.

**Test.** `TestStalledDiskQueuesABoundedNumberOfEmptyAppends`.

<a id="empty-claim-returns-previous-id"></a>

# An empty claim returned the previous id

Found by an independent model's test (`empty_claim_returns_previous_id.py`).

**Symptom.** `UPDATE ... SET id = LAST_INSERT_ID(id)` without a match reported the last job again.

**Cause.** The reply depended on the text having that call, not on its evaluation.

**Fix.** The call sets a flag, which a trigger's or function's call does not outlive.

**Test.** assigned_insert_ids.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.

<a id="explain-format-defeats-chunking"></a>

# EXPLAIN lacked the columns of MySQL

Found by an independent model's test.

**Symptom.** `pt-online-schema-change` estimated 0 rows and copied a table in one locking statement.

**Cause.** A plain `EXPLAIN` returned a tree.

**Fix.** It returns MySQL's twelve columns. `FORMAT=TREE` gives the tree.

**Siblings.** Tables of 60,000 to 150,000 rows with integer, composite and text keys were copied in chunks of 1,000.

**Test.** `TestExplainHasTheColumnsOfMySQL`, and the script, now in test/repro/regression.

**Cost.** A program that reads the tree must add `FORMAT=TREE`.

<a id="first-read-of-compatibility-view-fails"></a>

# A first read of a table that had become a view got error 1412

Found by an independent model's test.

The check that protects a [repeated read](bugs-writes.md#reads-take-no-metadata-lock) from that change also refused a first one, which MySQL serves. It now applies only if the transaction has the name's metadata lock from before.

**Test.** `checkFirstReadAfterRename` in `TestPlainReadsTakeMetadataLocks`. **Cost.** A follower forwards such reads.

<a id="from-unixtime-accepts-19-digits"></a>

# FROM_UNIXTIME of 19 digits stored NULL in a strict write

Found by the generated statements of test/differential, with seed 9401.

**Symptom.** `FROM_UNIXTIME('1700000000000000000')`, nanoseconds sent as a string, gave NULL without a warning, so a strict write stored it. MySQL fails with error 1292.

**Cause.** The warning began at the limit of a `BIGINT`. MySQL's begins at 10^18 for every argument that is not an integer.

**Fix.** `bindFromUnixTime` uses the bound of 18 digits. Values and index keys are unchanged, and there is no cost. Of the siblings, `MAKETIME` had that bound already, and `SEC_TO_TIME` agrees with MySQL on 12 such arguments.

**Test.** A line of `test/differential/testdata/functions.sql`, which fails without the fix.

<a id="function-call-counts-differ"></a>

# Some stored functions ran in another number or order

Found by an independent model's test. Partly open.

**Symptom.** A function that counts its calls or reads the target gave other rows than in MySQL. For some inputs, 443ddc7 stored MySQL's rows.

| Form | Cause | Fix |
|---|---|---|
| An unmerged derived table in a correlated subquery | MySQL materializes it once. | It is stored once if it selects a volatile call without columns. |
| `<= ALL` or `ANY` of a `UNION` without `FROM` | MySQL computes its minimum once in a condition. | Likewise. |
| `UPDATE` or `INSERT ... SELECT` with `STRAIGHT_JOIN` | The planner chose another order. | With a volatile value, the first table stays first. |
| A write with `IN (SELECT f() ...)` | MySQL chooses by cost whether it repeats the subquery. | Error 1235 if `f` has only constant arguments, and has side effects or reads the target. |
| A write with `IN (SELECT ... WHERE column <= f())` | The same. | Error 1235 if `f` has only constant arguments and side effects. Lookup functions, and audit functions that are compared with no column, still run. |
| A value of a joined `UPDATE` | Except for its first table, MySQL evaluates the values for each joined row and keeps the first. It does so for that table too in a self-join, or if its primary key changes. | `orderJoinedValues`. Of 72 compared statements, 26 differed before and none after. |
| A `DETERMINISTIC` function in the `WHERE` of a joined `DELETE` | MySQL calls it once for constants, or once for each row of the first table. | `cacheConstants` and `cacheConditionForRow`. Caching the call instead of the whole condition was wrong beside a column of another table. |

**Siblings.** 229 statements were compared with MySQL 8.4 and 443ddc7. Still different: a function that only reads the target in the `WHERE` of an `IN` subquery, where a refusal
would reject ordinary lookups; joins whose order MySQL chooses by cost; and a `DETERMINISTIC` function of a later table in the condition of a joined `DELETE`.

**What failed.** [Caching every union](bugs-queries.md#tableless-subquery-repeats-function), and caching `ALL` inside `COALESCE`, which MySQL repeats.

**Test.** tableless_derived_calls.txt and joined_update_calls.txt in internal/sql/engine/testdata, and `TestWriteWithStatefulMemberIsRefused`. They replace `function_call_counts_differ.py`.
[joined-write-order.md](joined-write-order.md) continues with the open forms.

**Cost.** The refusal. A stored derived table has no index, so its subquery reads all of its rows.

<a id="function-toggling-key-checks-loses-child"></a>

# A function that toggled foreign_key_checks lost a child

Found by an independent model's test.

MySQL logs the rows of one statement in one event, with the flags of the first, so the stream cascaded a delete that the source did not. The binlog lacks the fact, and a MySQL replica has the same event.

`stream/key_checks.go` finds the tables that are written by, or own, a function or trigger that uses the variable, also through calls. A second row in an event on such a table has its children copied again. Applications with such programs pay with repeated copies. For programs outside the migrated databases, see [the sibling](bugs-writes.md#unmigrated-program-toggles-foreign-key-checks).

**Test.** `TestHiddenCascadesInvalidateTheirTargets`.

<a id="functional-index-ignores-week-format"></a>

# A functional index ignored default_week_format

Found by an independent model's test (`functional_index_ignores_week_format.py`).

**Symptom.** A search missed rows, and a unique index accepted duplicates.

**Cause.** Keys of EXTRACT(WEEK) have format 0.

**Fix.** Other sessions do not use the index, and a unique one refuses their rows with 1235.

**Test.** `test/repro/regression/functional_index_ignores_week_format.py`.

**Cost.** None measured.

<a id="guarded-json-in-subquery-fails"></a>

# A guarded JSON function failed in EXISTS and LEFT JOIN

Found by an independent model's test.

**Symptom.** `EXISTS (SELECT 1 FROM u WHERE JSON_VALID(m.v) AND m.v->>'$.id' = u.id)` got error 3141 where MySQL answers. So did similar joins.

**Cause.** A hash join computed its key before it tested the conditions on the outer row. A lookup tested the join's conditions before the table's own, and
a condition on only the outer row before it had a partner. `WHERE JSON_VALID(v)` did not make an outer join an inner one.

**Fix.** Conditions that [can fail](bugs-queries.md#condition-fails-on-excluded-rows) come last in each case. A join with one prefers an index lookup to a hash table.

**Siblings.** 244 forms were compared with MySQL 8.4 on two sizes of table, including unsigned subtractions. None fails only here.

**Test.** guarded_conditions.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** The preferred lookup may have ten times the estimated cost. Some guarded queries succeed for which MySQL's plan computes the key first and fails.

<a id="interrupted-call-keeps-rows-after-savepoint"></a>

# An interrupted CALL kept rows after a savepoint

Found by an independent model's test.

[The undo of a CALL](bugs-proxy.md#call-reports-not-executed-after-commit) used a position that the procedure's ROLLBACK TO had already passed. The transaction now lowers that position
with each rollback, and the undo lowers later savepoints.

**Test.** `test/repro/regression/interrupted_call_keeps_rows_after_savepoint.py`, which fails on 443ddc7.

<a id="introducer-misses-adjacent-strings"></a>

# An introducer did not cover adjacent strings

Found by an independent model's review.

**Symptom.** From a latin1 client, the second part of `_binary'a' 'é'` was converted to UTF-8.

**Cause.** The decoder looked only at the preceding token.

**Fix.** It keeps the introducer for the whole run of strings.

**Siblings.** `_latin1`, and a string after a comma.

**Test.** `TestIntroducerKeepsTheBytesOfAdjacentStrings`.

**Cost.** No format changes. Speed was not measured.

<a id="invalid-statements-are-accepted"></a>

# Invalid queries and writes were accepted

Found by an independent model's test.

**Symptom.** `SUM (DISTINCT x)`, a subquery in `JSON_TABLE`, an invalid date before `IN`, a merged expression in `HAVING`, a merged subquery on the target of `UPDATE`, `PREPARE` of a write in a read-only transaction, and writes that ARCHIVE, `FTS_DOC_ID` or a geometry column forbid all succeeded.

**Cause.** The checks were missing.

**Fix.** Each gets MySQL's error. The checks of spaces, `JSON_TABLE` and merging skip stored views, so those of earlier releases still work. The last also needs that no hint or `optimizer_switch` may prevent the merge, so a migration now copies that variable.

**Siblings.** MySQL 5.7 and 8.0.21 reject the same spaces and merged names. A subquery on the target within nested derived tables is still accepted.

**What failed.** The first check of `HAVING` also rejected a derived table with `IN` in its select list, which MySQL does not merge.

**Test.** rejected_statements.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Statements that only Transload accepted now fail.

<a id="iso-parameter-keeps-time-in-date"></a>

# A DATE parameter kept its time

Found by an independent model's test.

**Symptom.** `? - INTERVAL 1 DAY` with `'2024-03-04T10:00:00.000Z'` gave 10:00, where MySQL gives midnight.

**Cause.** `convertToDate` set the type but not the value.

**Fix.** It clears the time.

**Siblings.** No other context changes the type after parsing.

**Test.** stored_value_types.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

<a id="json-expression-is-labeled-binary"></a>

# A JSON expression was described as binary

Found by an independent model's test: Perl's driver did not decode `doc->'$.city'`, and stored it doubly encoded.

**Cause.** Every JSON result had the character set 63. MySQL uses that only for a value that it sends straight from a stored or temporary table.

**Fix.** Other JSON results get `character_set_results`. A first attempt went by the column's type, which was wrong for merged views, `UNION`, `DISTINCT` and windows. With `GROUP BY` or a sorted join, MySQL's choice depends on its plan; here it is text.

**Test.** `test/repro/regression/json_expression_is_labeled_binary.py` compares with MySQL. **Cost.** None.

<a id="json-filter-after-join-is-quadratic"></a>

# Json filter after join is quadratic

Found by an independent model's test (`json_filter_after_join_is_quadratic.py`).

**Symptom.** Trigger: orders.payload->>'$.ref' = '7' (a TEXT column) selects one of 60,000 rows, and the query joins it to the orders of the same warehouse (3 warehouses). Result: no answer within the client's 30 s timeout (2013): all 1.2 billion pairs are joined, and the JSON is parsed for each. The same holds for `unsigned_column - 1 = 6`.

**Cause.** An earlier fix introduced it. needsJoinedRow (planner/fallible.go, 3000eaf) keeps the condition above every inner join, even if its table is the first one, where MySQL tests it before the join.

**Fix.** The table gets a copy of the condition that lets a failing row pass; the condition itself decides after the join.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="json-time-over-32-hours"></a>

# A stored JSON TIME lost hours

Found by an independent model's test.

MySQL prints the hours modulo 32 only for a value that the statement has constructed, and the cluster did so for stored ones too. `Node.WrapsHours` now tells them apart. MySQL 8.4 also stores 100 hours as 76; the cluster stores 100.

**Test.** `TestLargeDocumentsKeepTheirTypes`.

<a id="json-valid-guard-is-evaluated-last"></a>

# Json valid guard is evaluated last

Found by an independent model's test (`json_valid_guard_is_evaluated_last.py`).

**Symptom.** Trigger: a TEXT column has one row that is not JSON, and a query excludes it with JSON_VALID(column) before a join on a JSON path, JSON_TABLE, CAST(... AS JSON) or MEMBER OF. Result: error 3141, on one table too.

**Cause.** An earlier fix introduced it. isFallible (planner/fallible.go, 3000eaf) matches every function named json_*, json_valid too, so compileConditions moves the guard to the end and needsJoinedRow holds it above joins.

**Fix.** Only functions that can fail count as fallible, and they move only behind a subquery that precedes them.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="kept-variable-type-changes-value"></a>

# The retained type of a user variable changed its value

Found by an independent model's test. No release had this regression.

**Symptom.** In a second `CALL`, a binary UUID after `''` got error 3854, -3 after an unsigned value became 18446744073709551613, and an integer after a `DECIMAL` gained 30 zeros.

**Cause.** Each read converted the value to the first type. MySQL does so only in some uses.

**Fix.** `keepsFirstType` retains the first type only for the pairs of types where no compared use became worse.

**Siblings.** 9 first values, 9 second values and 9 uses, by `CALL` and `EXECUTE`. Of these 1,458 cases, 418 differ from MySQL 8.4 in 443ddc7. Before the fix 108 did, 58 of them regressions. Now 134 do, none of them a regression.

**Test.** retained_variable_types.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Those 134 stay open; test/repro/open/answers/remaining_query_differences.py has one such case.

<a id="known-wrong-values"></a>

# Documented wrong values

Found by an independent model's test (`known_wrong_values.py`).

**Symptom.** `GROUP_CONCAT` evaluated a constant subquery in its `ORDER BY`, and a `TIME` column `BETWEEN` numbers beyond its range matched other rows than in MySQL.

**Cause.** MySQL skips such a key, and does not compare such a bound as a time.

**Fix.** The key is skipped, and the bound gets error 1235.

**Test.** function_edge_cases.txt in internal/sql/engine/testdata, recorded on MySQL 8.4, and the example in docs/reference/sql-compatibility.md.

**Cost.** No format changes. Speed was not measured.

## The remaining cases

**Symptom.** The text of a `BIT` from `IF`, trailing zeros in a sorted join, `SQL_BIG_RESULT`, `STRAIGHT_JOIN` of text, retyped user variables, and the order of values and conditions differed.

**Cause.** These rules of MySQL were missing.

**Fix.** A branch keeps its `BIT`, and a stored derived table makes it an integer. The predictions read both options, and whether a join lacks an index. Routines and prepared statements keep the first type of a variable, with [exceptions](bugs-queries.md#kept-variable-type-changes-value). `INSERT` stores each value before it evaluates the next, and simple equalities are tested first.

**Siblings.** `CASE`, `NULLIF`, `COALESCE` and subqueries of a `BIT`. `MAX(NULLIF(bit, ...))` still differs if MySQL groups in a temporary table.

**What failed.** Evaluating values during the write of the row let `IGNORE` cover the errors of a stored function. The generated programs found that.

**Test.** retained_variable_types.txt and stored_value_types.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

<a id="limit-1-semi-join-is-quadratic"></a>

# A semi join with LIMIT 1 was quadratic

Found by an independent model's test (`limit_1_semi_join_is_quadratic.py`).

**Symptom.** 30,000 rows took over 20 s.

**Cause.** The worst case was 0 when every row was estimated to match, so no fallback was planned.

**Fix.** At least 1% of the rows are assumed not to match.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="max-execution-time-misses-execute"></a>

# max_execution_time missed EXECUTE

Found by an independent model's test.

The limit followed the outer text. It now follows the prepared statement, omits DO, and is stopped once a plan shows a write, as in MySQL.

**Test.** `test/repro/regression/max_execution_time_misses_execute.py`, which fails on 443ddc7.

<a id="myisam-group-numbering-changes"></a>

# MyISAM's numbering by group changed silently

Found by an independent model's test.

The cluster has one counter for each table. `checkKeys` now makes such a table need an exclusion, at the start and at the cutover.

**Test.** `test/repro/regression/myisam_group_numbering_changes.py`.

<a id="mysql80-default-loses-emoji"></a>

# A default from MySQL 8.0.21 lost its emoji

Found by a tester, on real processes.

That version prints it as `?`, as 5.7 does. [The sjis default](bugs-clients.md#sjis-default-changes-bytes) has the fix.

**Test.** `test/repro/regression/mysql80_default_loses_emoji.py`.

<a id="named-zone-logged-as-utc-changes-generated-value"></a>

# A named zone was logged as UTC

Found by an independent model's test of an earlier fix (`named_zone_logged_as_utc_changes_generated_value.py`).

A DATETIME from a string with an offset depends on the zone, which the analysis of the text missed. [The logged zone must reproduce the row](bugs-cutover.md#delete-in-other-zone-stops-reverse-stream).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "rows that were written in another zone").

<a id="negative-string-parameter-overflows-unsigned"></a>

# A negative string parameter overflowed an unsigned sum

Found by an independent model's test (`negative_string_parameter_overflows_unsigned.py`).

**Symptom.** `quantity + ?` with `'-5'` got error 1690.

**Cause.** It became an integer, where MySQL takes a `DECIMAL`.

**Fix.** Beside an unsigned operand it becomes a `DECIMAL`, except as a branch of `IF` or `CASE`.

**Test.** parameter_contexts.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.

<a id="nested-functions-crash-every-node"></a>

# Nested functions crashed every node

Found by an independent model's test.

**Symptom.** 120 functions, each calling the next below 19,000 operators, overflowed Go's stack. From an event, that ended each new leader.

**Cause.** The heights of the trees added up, in the placement analysis and in evaluation.

**Fix.** The analysis uses a queue. From the fourth nested program on, a call gets 1436 if the stack has 100,000 frames. Counting real frames also
covers triggers, views and nested blocks, which a sum of tree heights would miss.

**Cost.** One walk of the stack for each call at that depth. An event's run is still repeated without a bound if it crashes the process in another way.

**Test.** `test/repro/regression/nested_functions_crash_every_node.py`, which fails on 443ddc7.

<a id="nested-string-parameters-become-doubles"></a>

# Nested string parameters became doubles

Found by an independent model's test (`nested_string_parameters_become_doubles.py`).

**Symptom.** `balance >= ? * ?` and `ROUND(?, 2)` gave other cents than MySQL.

**Cause.** A context reached only the direct operands of a call.

**Fix.** It reaches each operand whose type only placeholders decide, also from an assigned column. `ROUND`, `TRUNCATE` and `FORMAT` take a `DECIMAL`. See [the siblings](bugs-queries.md#string-parameter-matches-neighboring-ids).

**Test.** parameter_contexts.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.

<a id="new-checks-refuse-valid-statements"></a>

# Three new checks refused valid statements

Found by an independent model's test.

- A first use of a function that had changed since the snapshot got 1412. Only a repeated use does now, except through a follower, whose reads the leader cannot see.
- `CREATE TABLE IF NOT EXISTS` under a READ lock got 1099.
- The proxy did not know that SHOW replaces `FOUND_ROWS()`, and ended the session.

**Test.** `test/repro/regression/new_checks_refuse_valid_statements.py`, which failed before this fix.

<a id="new-table-has-null-auto-increment"></a>

# An opened empty table had no AUTO_INCREMENT value

Found by an independent model's test (`new_table_has_null_auto_increment.py`).

**Symptom.** `information_schema.TABLES` gave NULL instead of 1. No release had this regression.

**Cause.** Only a query initialized the counter.

**Fix.** So do DDL, maintenance, `SHOW CREATE TABLE` and the table option, on the node that runs them.

**Test.** test/repro/regression/new_table_has_null_auto_increment.py.

**Cost.** None measured; no format changes.

<a id="nullif-of-time-sorts-in-connection-collation"></a>

# NULLIF of a TIME sorts in the connection's collation

Open. Found by the generated statements of test/enginetest, with seed 9502.

**Symptom.** `ORDER BY NULLIF(duration, '00:00:00')` puts `10:00:00` before `100:00:00` in a `utf8mb4_0900_ai_ci` connection. MySQL puts it after.

**Cause.** The result is text. MySQL labels it latin1, where `:` follows the digits. `bindNullIf` takes the connection's collation. Dates have one layout, and so sort alike in both.

**Why it is open.** Two fixes were examined by reading, and neither was built. `indexkey` derives the encoding of a functional index from the collation of its expression,
so latin1 would hide the stored keys of such an index until a migration rebuilt it. A refusal of hours beyond 99 would also fail the statements that only select the value, which are right.

**Test.** `test/repro/open/answers/nullif_of_time_sorts_in_connection_collation.py`.

**Later.** [Closed](parameter-types-and-mysql-version.md), with other tests.

<a id="program-check-uses-wrong-database"></a>

# The source's syntax check refused a valid procedure

Found by an independent model's test of an earlier fix (`program_check_uses_wrong_database.py`).

Its default database is `mysql`, so a multi-table DELETE with mixed qualification failed there. Only syntax errors and unknown variables now count. Selecting the real database would fail while the source lags behind its creation.

**Test.** `test/repro/regression/program_check_uses_wrong_database.py`.

<a id="random-sample-is-redrawn-for-each-row"></a>

# A random sample was drawn again for each row

Found by an independent model's test (`random_sample_is_redrawn_for_each_row.py`).

**Symptom.** `id IN (... ORDER BY RAND() LIMIT 100 ...)` matched 88 to 119 rows.

**Cause.** Any volatile call made the whole subquery volatile.

**Fix.** An uncorrelated derived table or view with a LIMIT and a volatile call is stored once, and no longer makes its subquery volatile.

**Test.** stored_results.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Its rows are held in memory.

<a id="relaxed-source-loses-rows-at-power-loss"></a>

# The leader made the old source lose rows at a power loss

**Found by** an independent model's test.

**Symptom.** After a lag and an emulated power loss, the source had GTIDs without rows, and the rollback was refused.

**Cause.** The leader set `innodb_flush_log_at_trx_commit = 2`, so the binlog could be ahead of the redo log.

**Fix.** It now relaxes only `sync_binlog` and the commit order. MySQL 8 keeps GTIDs in InnoDB too, so rows and GTIDs are lost or kept together. MySQL 5.7 does not, and is no longer relaxed. A leader also undoes the redo setting of an earlier release.

**A bug that this caused.** On an overloaded host, `TestMySQL57TakeoverAndRollbackUnderFaults` timed out in its rollback. See [bugs-cutover.md#mysql57-rollback-times-out](bugs-cutover.md#mysql57-rollback-times-out).

**Test.** `test/repro/regression/relaxed_source_loses_rows_at_power_loss.py`, `TestLaggingSourceIsRelaxedUntilRollbackOrFinish`, `TestLaggingMySQL57StaysDurable`. No real power loss was run.

**Cost.** A lagging source syncs once for each commit group instead of never, and 5.7 twice. Its rate was not measured; it lies between the rows with and without syncs in [reverse-stream-speed.md](reverse-stream-speed.md), so it may again fail to follow 6,000 transactions per second.

<a id="remaining-parameter-conversions"></a>

# Remaining differences in the conversion of parameters

Open. Found by a model's comparison of neighbouring cases with MySQL 8.4. No fix was tried.

- A placeholder for the default of `LAG` has no context, so a string stays one, and mysql2's number makes the result a DOUBLE, which rounds a BIGINT.
- After an execution with a DOUBLE, a date function such as `YEAR(?)` converts a later string to a number too.

**Test.** `test/repro/open/answers/remaining_parameter_conversions.py`.

**Later.** [Closed](parameter-types-and-mysql-version.md), with other tests.

<a id="remaining-query-differences"></a>

# Remaining differences of queries

Found while fixing other bugs, by comparison with MySQL 8.4. Partly open.

**Symptom.** A strict `DELETE ... WHERE id = 77 + ?` with `''` fails even if no row has that key. `MAX(NULLIF(bit, n))` returns bytes where MySQL's temporary
table gives a number. One statement that MySQL rejects with error 1093 succeeds. Some retyped user variables are read in their current type
([why](bugs-queries.md#kept-variable-type-changes-value)).

A view may call a function that reads a temporary table, and deprecation warnings are missing.

**Cause.** The script gives it for each case. The `DELETE` and `MAX` depend on MySQL's plan.

**Fixed part.** `CREATE [TEMPORARY] TABLE ... SELECT` gets error 1746 from the text of its functions, even if none runs (tableless_derived_calls.txt).

`removeDateSuffix` drops any invalid suffix of a compared time parameter, not only letters (date_parameter_suffix.txt).

**What failed.** Binding `SET n = ? / ?` as `DIV`. MySQL truncates only in a signed context, and only until another type of any parameter makes it prepare the statement again.
The change stored wrong values in 5 of 15 sequences of two executions that had been right, and was undone.

**Test.** test/repro/open/answers/remaining_query_differences.py, which is expected to fail.

**Later.** [Closed](parameter-types-and-mysql-version.md), with other tests.

<a id="reused-statement-converts-to-double"></a>

# A reused statement converted text operands to DOUBLE

Found by an independent model's test.

After one execution with a DOUBLE, `FIND_IN_SET(?, tags)` searched for 0 instead of `'abc'`, and a date with a fraction was stored in a string column as a number. Every function with a numeric result counted as a numeric use of its placeholders.

**Fix.** Those that read text no longer do. Date functions [still do](bugs-queries.md#remaining-parameter-conversions).

**Cost.** None. **Test.** `sql/engine/testdata/text_operands.txt`.

<a id="routine-takes-current-database-collation"></a>

# A routine followed ALTER DATABASE

Found by an independent model's test.

Parameters and variables took the database's current collation. `Object.DatabaseCollation` now keeps the earlier one; the load reads it, and ALTER DATABASE sets it. Such an entry needs version 8, so that statement waits for the end of a rolling upgrade. Routines that earlier releases stored keep their meaning.

**Test.** `TestProgramsKeepTheCollationOfTheirCreation`.

<a id="seeded-rand-differs"></a>

# RAND(seed) gave other numbers for a variable and in subqueries

Found while fixing other bugs, by comparison with MySQL 8.4. Partly open.

**Symptom.** `RAND(@seed)` gave every row the same number, so `ORDER BY RAND(@seed)` did not shuffle. `id IN (SELECT id FROM t WHERE RAND(3) < 0.5)` selected another sample.

**Cause.** Any seed but a constant restarted the sequence. The subquery scanned its table for each outer row, where MySQL draws a number only for the row that it looks up.

**Fix.** Only a seed that reads a column or is volatile restarts it. `isSeededSample` makes the subquery use an index lookup.

**Open.** 14 of 73 compared statements differ: `NOT IN`, `EXISTS`, unions, aggregates, a lookup that is not unique, and a merged derived table whose column is read twice.
For three of these six forms, MySQL's own answer changed with `optimizer_switch`.

**What failed.** Storing the subquery's rows once. A `DELETE` with repeated outer keys, which had agreed with MySQL, then removed other rows.

**Test.** seeded_random.txt in internal/sql/engine/testdata. [joined-write-order.md](joined-write-order.md) continues with the open forms.

**Cost.** None measured; no format changes.

<a id="seeded-rand-in-parallel-scan"></a>

# RAND(seed) varied in a parallel scan

Found by an independent model's test (`seeded_rand_in_parallel_scan.py`).

**Symptom.** Each execution selected another sample.

**Cause.** Each worker began the sequence again.

**Fix.** No volatile call goes to a worker.

**Test.** stored_results.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Such a scan uses one core.

<a id="set-var-applies-hints-that-mysql-ignores"></a>

# Set var applies hints that mysql ignores

Found by an independent model's test (`set_var_applies_hints_that_mysql_ignores.py`).

**Symptom.** Trigger: SET_VAR(sql_mode=''), or a hint comment that follows an ordinary comment. MySQL 8.4 ignores both. Result: the truncated value is stored.

**Cause.** An earlier fix introduced it. parseHints (parser/hints.go, 3000eaf) accepts an empty string and searches all comments.

**Fix.** They are ignored.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="set-var-hint-is-ignored"></a>

# SET_VAR hints were ignored

Found by an independent model's test (`set_var_hint_is_ignored.py`).

**Symptom.** A DELETE cascaded despite `foreign_key_checks = OFF`.

**Cause.** The parser read only `MAX_EXECUTION_TIME`.

**Fix.** The hint sets the variable for its statement.

**Test.** variable_hints.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.

**What failed.** MySQL kept an INSERT strict under `SET_VAR(sql_mode = '')`. I left that case out of the test instead of explaining it, and it was [a bug](bugs-queries.md#set-var-applies-hints-that-mysql-ignores).

<a id="set-var-in-subquery-is-ignored"></a>

# An interrupted SLEEP failed its query

Found by an independent model's test (`set_var_in_subquery_is_ignored.py`).

**Symptom.** `SELECT SLEEP(2)` under `max_execution_time` gave error 3024, and 1 in MySQL.

**Cause.** MySQL checks the timeout only between rows.

**Fix.** In a query without `FROM`, `WHERE` or a stored function, `SLEEP` returns 1 at the deadline.

**Siblings.** Scans, `WHERE` and `UNION` fail on both sides. After a lookup of a primary key MySQL returns 1, and Transload still 3024.

**Test.** The script, now in test/repro/regression.

**Cost.** No format changes. Speed was not measured.

<a id="shared-read-goes-back-while-following"></a>

# A shared read went back in time while following

Found by an independent model's test.

The first fix of [shared locks under the stream](bugs-stream.md#shared-lock-ignored-by-stream) kept the view of the first locking read, so a later one could be older than a plain read before it.
Giving plain reads that view too hid this only within the transaction. Each statement now reads a current view.

**Test.** `test/repro/regression/shared_read_goes_back_while_following.py`, which failed before this fix.

<a id="skip-scan-of-prefix-misses-equal-strings"></a>

# A skip scan missed equal strings

Found by an independent model's test (`skip_scan_of_prefix_misses_equal_strings.py`).

**Symptom.** `'Hauptstrasse 5'` did not find `'Hauptstraße 5'`.

**Cause.** Equal strings can have different prefixes.

**Fix.** An index with a prefix part is not skip-scanned.

**Test.** guarded_conditions.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Such a query scans the table, as in MySQL.

<a id="small-query-differences"></a>

# Small differences in queries

Found by an independent model's test (`small_query_differences.py`).

**Symptom.** `sql_select_limit` missed `SELECT ... INTO` and applied to `EXECUTE` in a procedure. `JSON_REMOVE` ignored `[0]` of a scalar.

**Cause.** Only `sendRows` read the limit, and the frame of `EXECUTE` has no program. The last step of the path did not wrap a scalar.

**Fix.** `getSelectLimit` serves both, and `JSON_REMOVE` drops a last step that wraps.

**Siblings.** `[last]` and repeated `[0]`.

**Test.** statement_side_effects.txt and function_edge_cases.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

## Merged functions, MAX of an ENUM, and joined writes

**Symptom.** A view's function ran for unread columns and unjoined rows, and so raised false errors. `ORDER BY MAX(enum)` sorted text. A joined `DELETE` did not see its cascades.

**Cause.** MySQL merges the view, sorts an ENUM column of a temporary table, and deletes from the first table of a join at once.

**Fix.** planner/merged_call.go, binder/stored_value.go and dml/joined_deletion.go. The last applies only where `STRAIGHT_JOIN` or `LEFT JOIN` fixes the order, and [not to all such joins](bugs-writes.md#joined-delete-misses-earlier-deletions).

**Siblings.** Nested views, outer and semi joins, CTEs; `SET`, windows and derived tables; stored functions in joined updates.

**Test.** merged_calls.txt, stored_value_types.txt and joined_cascades.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** As in MySQL, a view's function runs for each joined row, and such a `DELETE` uses nested loops. A join of 20,000 rows with such a view of 1,000 took 0.7 to 0.9 s instead of 0.06 s, in two runs on a busy host.

<a id="small-session-differences"></a>

# Small differences of sessions

Found by an independent model's test.

| Difference | Now |
|---|---|
| A refused write consumed `SET TRANSACTION READ ONLY`, so its retry committed | Kept |
| A write without rows succeeded in a READ ONLY transaction | Error 1792 before it runs |
| A NULL parameter of `LIMIT` or `OFFSET` got 1210 | Read as 0 |
| `KILL @id` got 1064 | 1235 |
| The packet after the columns did not announce a further result | It does, unless the statement was forwarded. The final packet always did. |
| A duplicate in a secondary index locks the whole row | Open, in `test/repro/open/limits/duplicate_key_locks_whole_row.py`. The row's lock is what keeps the duplicate from being deleted, so a narrower one needs a change to every write. That was not tried. |

**Tests.** `sql/engine/read_only_test.go`. **Cost.** None.

<a id="small-statement-differences"></a>

# Small differences in statements

Found by an independent model's test (`small_statement_differences.py`).

**Symptom.** Safe updates accepted `id IS NOT NULL` and rejected `1 = 0`. A row that failed its foreign key advanced `AUTO_INCREMENT`. `CHAR(... USING)` gave a false 1267. `INSERT ... SELECT` did not set `FOUND_ROWS()`.

**Cause.** Any term counted as a key range; the counter advanced before the check; `CHAR` had the coercibility of `CONVERT`; only sent rows were counted.

**Fix.** Each follows MySQL's rule: see `ScansWholeTarget`, `InsertAndCheck`, `bindCharactersAsText` and `rowCounter`.

**Siblings.** `IS NOT NULL` beside other terms, `WHERE NULL`, and `CREATE TABLE ... SELECT`, which leaves `FOUND_ROWS()` unchanged.

**Test.** statement_side_effects.txt and function_edge_cases.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

<a id="sorted-view-loses-order"></a>

# A sorted view lost its order

Found by an independent model's test (`sorted_view_loses_order.py`).

**Symptom.** Under `IN (subquery)` or a window, LIMIT returned other rows.

**Cause.** The sort stayed below the semi join or window.

**Fix.** The order of a view that MySQL merges is applied above them.

**Test.** view_order.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** One more sort after a window over such a view.

<a id="statement-misses-accented-function"></a>

# A function called without its accent lost its writes

Found by an independent model's test.

MySQL compares the names of routines under utf8mb3_general_ci, and the analysis of statement-format writes compared them in lower case. `newProgramKey` now uses that collation, for streamed DDL on routines too.

**Test.** `TestStatementsWhoseTextIsNotEnough`.

<a id="stored-integers-have-another-type"></a>

# A grouped YEAR arrived as a date, and LAG of a false BIT as true

Found by an independent model's test with Connector/J.

**Symptom.** `SELECT YEAR(d) ... GROUP BY 1` declared `YEAR`, which the driver reads as a date. `LAG(bit)` declared `BIT` but sent digits, so 0 read as 48, or true. `MAX(NULLIF(bit, n))` with `GROUP BY` sent bytes.

**Cause.** MySQL describes the column of its temporary table, which is an `INT` or `BIGINT` for every computed integer. Transload described the expression.

**Fix.** `binder/sent_type.go` gives such an item a second type, which only result sets use. It applies to windows, `DISTINCT`, derived tables that are not merged, and groupings that no index can serve. Evaluation and stored values are unchanged, and there is no cost.

**Siblings.** Of 473 combinations of an expression and a query form, 166 differed before and 14 after. Those are `MONTH` and `EXTRACT`, which stay `BIGINT`: their length here is greater than MySQL's, and it also decides the precision of arithmetic on them.
The keys of `ROLLUP` and groupings by an indexed column can also have another width than in MySQL.

**Test.** `TestStoredIntegersHaveTheTypeOfTheTemporaryTable`, which fails without the fix. `test/repro/open/limits/integer_result_has_another_width.py` shows the rest.

<a id="string-parameter-ignores-its-context"></a>

# String parameters ignored their context

Found by an independent model's test (`string_parameter_ignores_its_context.py`).

**Symptom.** `price * ?` with `''` set every price to 0 in strict mode. `COALESCE(?, due)`, `? + INTERVAL` and `TIME(c) = ?` used text.

**Cause.** Only numeric contexts were derived, and only valid numbers were converted.

**Fix.** expression/parameter_context.go also derives date and time contexts. An invalid string is converted, and warns when it is evaluated.

**Siblings.** About 190 combinations of function and string were compared with MySQL. These still differ: a date beside both a date and a string or number keeps its text; a zero date plus an interval is NULL; `HOUR(?)` of `'10:11:12'` is 10, where MySQL can read a date; a strict `DELETE ... WHERE id = 77 + ?` with `''` fails, where MySQL only warns.

**What failed.** Reporting the invalid string at the start of the statement rejected `SET price = IF(? = '', price, ?)`, which MySQL accepts.

**Test.** The script, now in test/repro/regression. Also string_parameters.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** A plan with an invalid parameter is not cached. No format changes.

<a id="string-parameter-matches-neighboring-ids"></a>

# A 64-bit id in a string parameter matched its neighbors

Found by an independent model's test (`string_parameter_matches_neighboring_ids.py`).

**Symptom.** `DELETE ... WHERE COALESCE(parent_id, id) = ?` removed other rows too.

**Cause.** Only a plain column made the comparison exact. Other operands compared as `DOUBLE`.

**Fix.** A string parameter becomes a number in comparisons, `IN`, `BETWEEN`, `CASE`, `FIELD`, rows and `IN (subquery)` of integers and decimals.

**Siblings.** About 950 pairs of statement and value were compared with MySQL 8.4. Only errors for invalid strings still differ.

**Test.** parameter_contexts.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** A statement whose contexts depend on each other is bound up to five times before it is cached.

<a id="tableless-subquery-repeats-function"></a>

# A subquery without tables called its function for each row

Found by an independent model's test.

**Symptom.** `INSERT ... SELECT id, (SELECT n FROM (SELECT count_invoices() AS n) d) FROM orders` stored 0, 1, 2, where MySQL stores 0 three times. 443ddc7 hid that by reading all rows first.

**Cause.** Only a subquery that reads a table was cached.

**Fix.** An uncorrelated subquery with a derived table is cached too, and so is a scalar subquery or `EXISTS` with a set operation or an aggregate.

**Siblings.** 225 statements were compared with MySQL 8.4 and 443ddc7. [Some still differ](bugs-queries.md#function-call-counts-differ).

**What failed.** Caching every set operation and grouping broke `IN` and `GROUP BY` without an aggregate, which MySQL evaluates for each row.

**Test.** tableless_derived_calls.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

<a id="tiny-json-number-equals-zero"></a>

# A tiny JSON number equaled zero

Found by an independent model's test.

**Symptom.** The JSON values `0` and `1e-100` compared equal. Once updates kept equal documents, an update from one to the other was skipped; no release did that.

**Cause.** `CompareJSON` compares numbers of different types as `DECIMAL`, in which the double underflows.

**Fix.** Numbers that are equal as `DECIMAL` are also compared as doubles.

**Siblings.** Negative numbers, -0.0, integers above 2^53 and 1e300.

**Test.** stored_value_types.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

<a id="unconvertible-parameter-is-stored"></a>

# An unconvertible parameter is stored with question marks

Open. Found by an independent model's test.

Under `IGNORE` or without strict mode, a parameter that its column's character set cannot hold is stored with `?`, like a literal. MySQL 8.4 converts it before the execution, and fails with 3988 in every mode.

No fix was tried. MySQL 5.7.20 and 8.0.21 stored the same rows as Transload, so the refusal would fail writes of their applications after a cutover. No one answer matches all sources.

**Test.** `test/repro/open/limits/unconvertible_parameter_is_stored.py`.

**Later.** [Closed](parameter-types-and-mysql-version.md), with other tests.

<a id="unsigned-difference-guard-is-evaluated-last"></a>

# Unsigned difference guard is evaluated last

Found by an independent model's test (`unsigned_difference_guard_is_evaluated_last.py`).

**Symptom.** Trigger: a row has total = used, WHERE total - used > 0 excludes it, and a join key or later condition would fail for it. Result: errors 1690 and 1365.

**Cause.** An earlier fix introduced it. compileConditions and needsJoinedRow (3000eaf) defer every isFallible condition, also where it is the guard.

**Fix.** That of [the JSON_VALID guard](bugs-queries.md#json-valid-guard-is-evaluated-last).

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="untyped-placeholders-corrupt-bigint"></a>

# mysql2's integers rounded BIGINT values

Found by an independent model's test.

`SET ref = ref + ?` stored a value rounded to 53 bits. A node declared every placeholder as a string, and mysql2 sends a number as an integer only if its placeholder is declared as one.

**Fix.** The response to a prepare declares the placeholders whose context is an integer (`sql/engine/parameter_types.go`). Converting an integral DOUBLE at execution was rejected, because MySQL keeps a DOUBLE that a client has chosen.

Of 283 neighbouring cases through mysql2, 51 more now equal MySQL 8.4's. One no longer does: for a negative parameter in `IF(..., ?, unsigned_column)`, MySQL rounds the column and Transload does not. The default of `LAG` [remains undeclared](bugs-queries.md#remaining-parameter-conversions).

**Cost.** A prepare walks its expressions, and binds twice if it has integer arithmetic beside other placeholders.

**Test.** `test/clients/testdata/node/check.js`.

<a id="user-variable-matches-adjacent-id"></a>

# A text variable matches an adjacent 64-bit id

Open. Found by an independent model's test.

After `SET @id = '9007199254740993'`, `id = @id` also matches the key below it, and may violate `ORDER BY id`. By reading, the exact comparison requires `IsConstant`, which excludes user variables. No fix was attempted, for lack of time.

**Test.** `test/repro/open/loss/user_variable_matches_adjacent_id.py`.

**Later.** [Closed](conditions-that-select-other-rows.md), with other tests.

<a id="values-subquery-calls-function-once"></a>

# A VALUES subquery called its function once

Found by an independent model's test (`values_subquery_calls_function_once.py`).

**Symptom.** `SET n = (VALUES ROW(next_number()))` stored one number in all rows. No release had this regression.

**Cause.** `VALUES` counted as a table, so the subquery was [cached](bugs-queries.md#tableless-subquery-repeats-function).

**Fix.** It counts as a query without `FROM`.

**Test.** tableless_derived_calls.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.

<a id="view-order-overrides-window-order"></a>

# View order overrides window order

Found by an independent model's test (`view_order_overrides_window_order.py`).

**Symptom.** Trigger: a window with ORDER BY over a sorted TEMPTABLE view or UNION, or with DISTINCT, and LIMIT. Result: the first row of the view.

**Cause.** An earlier fix introduced it. normalize (planner/normalize.go) sorts above every Window for which extractViewOrder finds keys.

**Fix.** The view's order is not applied in those cases.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="view-uses-settings-of-reader"></a>

# A view used its reader's settings

Found by an independent model's test (`view_uses_settings_of_reader.py`).

**Symptom.** JSON_TABLE and WEEK gave other results in another session.

**Cause.** Both read the session at bind time.

**Fix.** JSON_TABLE takes the view's collation, and CREATE VIEW writes the mode into WEEK.

**Siblings and limits.** Existing views have not recorded their creator's week format, and keep using the reader's until they are created again.

**Test.** `test/repro/regression/view_uses_settings_of_reader.py`.

**Cost.** None measured.

<a id="view-with-char-using-gets-collation-error"></a>

# CHAR(... USING ...) in a view got a collation error

Found by an independent model's test.

**Symptom.** A comparison with a literal of another collation gave error 1267.

**Cause.** An earlier fix gave the function the coercibility of a literal. MySQL does too, but stores a view without `USING`, which makes the column binary.

**Fix.** In a view, the result ranks between a literal and a column, so it conflicts with neither. It stays text, as in earlier releases.

**Siblings.** A join with a column of another collation.

**Test.** stored_value_types.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

<a id="year-minus-placeholder-fails"></a>

# A placeholder minus a YEAR gets error 1690

Open. Found by an independent model's test.

This is a regression of 4f1e365d. It declares the placeholder as an integer, so mysql2 sends one, and the difference is unsigned. That commit stays, because the bug that it fixes rounded stored BIGINT values. No fix was attempted, for lack of time.

**Test.** `test/repro/open/answers/year_minus_placeholder_fails.py`.

**Later.** [Closed](parameter-types-and-mysql-version.md), with other tests.

<a id="zerofill-leaves-virtual-column-stale"></a>

# ZEROFILL left an indexed virtual column stale

Found by an independent model's test (`zerofill_leaves_virtual_column_stale.py`).

**Symptom.** The column differed from its expression.

**Cause.** An input counted as changed only if its keys did.

**Fix.** ZEROFILL, its width and the collation of labels count too.

**Siblings and limits.** A first version also recomputed STORED columns, and the replica then differed: MySQL does so exactly if it copies the table. In that case it also recomputes those that depend on the time zone, and now so does the cluster.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "changed inputs of expressions and partitions").

**Cost.** Those statements rewrite the table.
