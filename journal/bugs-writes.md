<a id="alter-leaves-rows-outside-partitions"></a>

# ALTER TABLE left rows in no partition

Found by an independent model's test (`alter_leaves_rows_outside_partitions.py`).

**Symptom.** Changing the partitioning column succeeded where MySQL gives 1526.

**Cause.** Rows were checked only for PARTITION BY.

**Fix.** They are checked whenever an input of the partitioning changes.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "changed inputs of expressions and partitions").

**Cost.** One scan.

<a id="blank-parameter-locks-whole-table"></a>

# A blank parameter locked the whole table

Found by an independent model's test (`blank_parameter_locks_whole_table.py`).

**Symptom.** `id = ? FOR UPDATE` with `''` locked every row. No release had this regression.

**Cause.** [To raise a warning](bugs-writes.md#prepared-write-converts-strings-differently), the string was replaced by one that no lookup accepts.

**Fix.** It becomes the number 0, which warns when it is evaluated.

**Test.** test/repro/regression/blank_parameter_locks_whole_table.py.

**Cost.** None measured; no format changes.

<a id="char-to-binary-is-refused"></a>

# CHAR to BINARY was refused, or padded with other bytes

Found by a model's comparison with MySQL 8.4 while fixing [the same fault for TEXT](bugs-cutover.md#common-alters-stop-reverse-stream).

**Symptom.** The statement got 1846 with `ALGORITHM=INPLACE`, and 1832 beside a foreign key's column. Otherwise it padded values with zeros where MySQL keeps their spaces.

**Cause.** `requiresCopy` predicted a copy, but InnoDB changes a single-byte CHAR of equal length in place.

**Fix.** That change counts as in place and keeps the spaces. The binlog keeps an explicit `ALGORITHM=COPY`, which gives zeros.

**Siblings.** MySQL's count of affected rows shows its algorithm, so about 1,200 changes were compared by that count or their values.

| Change | Was | Now, as in MySQL |
|---|---|---|
| TEXT to BLOB, or a new collation, in place | Checks were evaluated again, and could give 3819 | They are not |
| Redefining a checked ENUM, SET, temporal, or TINY, MEDIUM or LONG text or blob column | In place | A copy. With `ALGORITHM=INPLACE` the error is 1846, and MySQL's 1845. |
| CHAR from utf8mb3 to utf8mb4, on one side of 256 bytes | A copy | In place |
| A new collation on MySQL 5.7 | In place, so the stream kept outdated stored generated values | A copy |

**Tried and undone.** A copy for every new collation of an ENUM: MySQL 8 copies only if a check reads the column. The first version also kept the spaces in MEMORY tables, which MySQL copies.

**Tests.** `TestCharBecomesBinaryWithThePaddingOfItsAlgorithm`, `TestOnlyATableCopyRevalidatesChecks` and `TestOnlyMySQL57CopiesATableForANewCollation`.

**Cost.** None.

<a id="child-alter-deadlocks-with-insert"></a>

# ALTER TABLE on a child waited for its parent's writers

Found by an independent model's test (`child_alter_deadlocks_with_insert.py`).

**Symptom.** A transaction that wrote both got 1213.

**Cause.** It locked the parents of all foreign keys.

**Fix.** It locks only those of new, changed or revalidated keys.

**Test.** `test/repro/regression/child_alter_deadlocks_with_insert.py`.

**Cost.** None measured.

<a id="column-added-before-generated-key"></a>

# A column was placed before a generated primary key

Found by an independent model's test.

MySQL keeps an invisible `my_row_id` first despite FIRST, and rows events match columns by position, so values were swapped. `keepGeneratedKeyFirst` does the same for added and moved columns. Tried on MySQL 8.4: a visible, signed or renamed column is not moved.

**Test.** `TestStatementsWhoseTextIsNotEnough`.

<a id="commit-timeout-drops-transaction"></a>

# A timeout at COMMIT dropped the transaction

Found by an independent model's test.

COMMIT waited for `FLUSH TABLES WITH READ LOCK` with the row lock timeout, got 1205 and rolled back; the repeated COMMIT got OK. The global lock and
table locks now use `lock_wait_timeout`, as in MySQL, and a commit that exceeds it gets 1213, which says that the transaction is undone.
The cost is that writers wait longer by default.

**Test.** `test/repro/regression/commit_timeout_drops_transaction.py`, which fails on 443ddc7.

<a id="copying-alter-ignores-insert-id"></a>

# A copying ALTER TABLE gave other ids after `SET insert_id`

Suspected by an independent model for MySQL 5.7, and reproduced on 5.7, 8.0 and 8.4. The source numbered the rows from 100 and the cluster from 1. Reads were wrong, and the cutover was refused.

**Cause.** The binlog has no event for that variable before DDL. An in-place ALTER ignores it.

**Fix.** If a streamed ALTER that MySQL runs as a copy must number a row, the table is copied again. One whose rows all have values, as in phpMyAdmin's dumps, is still applied.

**Test.** `TestRowsThatACopyingAlterNumbersAreCopiedAgain`.

**Cost.** A recopy instead of a rewrite, during which the table refuses reads.

<a id="copying-alter-reports-no-rows"></a>

# A copying ALTER TABLE reported 0 affected rows

Found by a model's comparison with MySQL 8.4.

**Cause.** DDL returned no count. MySQL reports the rows that it copies.

**Fix.** If MySQL would copy the table, a client's statement takes a snapshot at its commit, releases its locks and counts the rows. The statement has committed by then, so a `KILL` during the count gives success and 0.

**Rejected.** Counting during the rewrite: many changes that MySQL copies need none here.

**Siblings.** 81 statements on InnoDB, keyless and MyISAM tables give MySQL's count. Temporary tables already did.

**Test.** `TestTableCopyReportsItsRows`.

**Cost.** One scan before such a statement returns. No writer waits for it, and the stream does not count.

<a id="create-table-select-is-not-atomic"></a>

# CREATE TABLE ... SELECT was two transactions

Found by an independent model's test (`create_table_select_is_not_atomic.py`).

**Symptom.** A concurrent insert was dropped with the failed table, and a leader change left an empty one.

**Cause.** The table was committed before its rows, and dropped again after a failure.

**Fix.** The statement locks the name and reserves the IDs. Its transaction sees the uncommitted table, and commits the definition with the rows, in memory or as files. A function that writes another table gets MySQL's 1746.

**Siblings and limits.** While a member runs an earlier release, the two parts are committed back to back after the rows are computed, and a failure between them gives 1180.

**Test.** `test/repro/regression/create_table_select_is_not_atomic.py`.

**Cost.** [Entry version 8](entry-version-8.md). FLUSH TABLES WITH READ LOCK waits for the whole statement.

<a id="create-time-is-1970"></a>

# Everything was created in 1970

Found by an independent model's test (`known_wrong_metadata.py`).

**Symptom.** A job that selects old scratch tables by `create_time` also selected new ones.

**Cause.** The catalog had no such time.

**Fix.** Tables, views and stored programs record the time of their statement, also in the stream. A loaded definition has the time of its load, as after the restore of a dump.

**Limits.** Definitions of earlier releases, and those created during a rolling upgrade, still show 1970. `ALTER` changes neither `create_time` nor `last_altered`. The script's other cases change no data, and no fix was tried.

**Test.** `TestDefinitionsKeepTheirCreateTime` in internal/sql/engine.

**Cost.** A field of the catalog, set only with [entry version 8](entry-version-8.md).

<a id="ddl-ignores-own-lock-tables"></a>

# The holder of LOCK TABLES could run DDL on other tables

Found by an independent model's test.

**Symptom.** `TRUNCATE` of an unlocked table succeeded. MySQL gives error 1100.

**Cause.** DDL was refused only for a table that was locked for reading.

**Fix.** DDL on a table or its triggers needs that table's write lock, and DDL on other objects gets MySQL's error 1192.

**Siblings.** A rename kept the old name locked, so dropping the renamed table did not end `LOCK TABLES`; it now releases that name. A locked view had the same effect. Of 185 sequences that were compared with MySQL 8.4, 12 still differ. The parent of a new foreign key and the template of a temporary table need no lock, an alias counts as its table, a missing table gets 1146, and a rename onto a table with a read lock gets 1099.

**Test.** `TestDDLUnderLockTablesRequiresAWriteLock`.

**Cost.** None.

<a id="delete-ignores-own-cascades"></a>

# DELETE ignored its own cascades

Found by an independent model's test (`delete_ignores_own_cascades.py`).

**Symptom.** On a self-referencing table it removed rows that MySQL keeps, and cascaded rows used up its LIMIT.

**Cause.** That of [buffered writes](bugs-writes.md#write-evaluates-all-rows-first).

**Fix.** The same. A scan of an index that `SET NULL` changes also continues with a new cursor after each deletion, to meet the entries added ahead of it.

**Test.** row_feedback.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** One seek for each deleted row in that last case.

**What failed.** I first repeated a sorted DELETE until it had filled its LIMIT. MySQL applies the LIMIT in the sort, so that deleted more than it does.

<a id="delete-of-first-row-deletes-all"></a>

# A DELETE of the first row deleted all rows

Found by an independent model's test.

**Symptom.** `DELETE ... WHERE queue = 1 AND seq = get_first(1)` emptied the queue.

**Cause.** An [earlier fix](bugs-writes.md#insert-select-rereads-constant-condition) cached a `DETERMINISTIC` call only beside the first column of an index.

**Fix.** It is also cached for later key parts, rows, `OR`, `NOT`, `(SELECT f())`, conditions of subqueries, and statements that MySQL runs as a join.

**Siblings.** 24 forms, each with a deterministic and another function. MySQL repeats the other function in four forms of `IN`, depending on its plan; here those run once.

**Test.** cached_calls.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

<a id="delete-through-join-view-is-quadratic"></a>

# A DELETE that joins a view of several tables was quadratic

Found while fixing other bugs. No release had this regression.

**Symptom.** With 3,000 rows and no index, it took 10 to 22 s, and 0.06 s in 443ddc7.

**Cause.** A view with a cascading child [runs for each row](bugs-writes.md#joined-delete-misses-earlier-deletions), and only that child had a hash table of its keys.

**Fix.** `markNestedJoin` gives one to each table of the view, and the planner's estimate knows of it. The statements take 0.1 s.

**Siblings.** Parenthesized and outer joins. A join on an expression of several of the view's tables stays quadratic, as in MySQL.

**Test.** `TestInterleavedDeleteHashesUnindexedTableOfView`.

**Cost.** Each matching row is read twice.

<a id="failed-rename-keeps-table-lock"></a>

# RENAME under LOCK TABLES keeps or lacks a lock

Found by an independent model's test.

A failed `RENAME` kept the lock of its target. `runUnderTableLocks` now releases the locks that it has added if the statement fails, also for `ALTER TABLE ... RENAME`. A target that the session had locked before stays locked.

Since 991030d4, renaming a child that only a cascading foreign key locks got error 1100. `checkDDLTableLocks` now shares the implicit locks with the check of new foreign keys.

**Test.** `test/repro/regression/failed_rename_keeps_table_lock.py`.

<a id="foreign-key-check-spins-on-reinserted-parent"></a>

# A foreign key check spun on a reinserted parent

Found by an independent model's test.

The [lock of referenced keys](bugs-writes.md#lock-wait-differences) caused this: the scan took it for the row's lock, so at an uncommitted insert with the same primary key
it repeated its step without waiting. It now exchanges that lock for the row's.

**Test.** `test/repro/regression/foreign_key_check_spins_on_reinserted_parent.py`, which failed before this fix.

<a id="function-snapshot-precedes-lock"></a>

# A function's snapshot preceded its lock

Found by an independent model's test.

**Symptom.** `SELECT withdraw(100)` waited for its mutex row, read the old balance, and overdrew it.

**Cause.** Looking up any name took the transaction's snapshot.

**Fix.** The snapshot that confirms the catalog is provisional until a row is read from it. It is discarded at a table lock, `GET_LOCK`,
`SLEEP`, `WAIT_FOR_EXECUTED_GTID_SET` and the end of the statement. Always confirming twice was rejected, because every plain read would pay for it.

**Siblings.** Named locks as a mutex within one statement; `WHERE 1 = 0`; failed statements; system tables.

**Cost.** A second quorum round for a statement that waits before its first plain read.

**Test.** `test/repro/regression/function_snapshot_precedes_lock.py`, which fails on 443ddc7.

<a id="function-write-skips-new-foreign-key"></a>

# A function's write skipped a new foreign key

Found by an independent model's test.

A statement whose own text takes no lock did not record its catalog, so `checkDefinition` did not compare triggers and child tables after
the table lock, and a child row lost its parent. `Transaction.Catalog` now records it too. There is no cost.

**Test.** `test/repro/regression/function_write_skips_new_foreign_key.py`, which fails on 443ddc7.

<a id="ignored-duplicate-advances-myisam-counter"></a>

# An ignored duplicate advanced MyISAM's counter

Found by an independent model's test (`ignored_duplicate_advances_myisam_counter.py`).

**Symptom.** The next id was 71 instead of 2.

**Cause.** An earlier fix applied InnoDB's rule to every engine.

**Fix.** It applies only to InnoDB.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="insert-select-rereads-constant-condition"></a>

# Insert select rereads constant condition

Found by an independent model's test (`insert_select_rereads_constant_condition.py`).

**Symptom.** Trigger: WHERE uses a value that MySQL evaluates once per statement, and the inserted rows change it: a DETERMINISTIC function with constant arguments that reads the target (a watermark), or a user variable that a trigger of the target also assigns. Result: one row, without an error or warning.

**Cause.** An earlier fix introduced it. 8e2ff03 interleaves reading and writing (feedback.readsState), but the condition is evaluated again for each row, while MySQL caches it as constant for the execution.

**Fix.** sql/dml/cached_constants.go caches them for the execution, as MySQL does.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

**What failed.** The first fix also cached them in UPDATE and DELETE, which then deleted rows that MySQL keeps. There MySQL caches only a wholly constant condition and the range of an index. row_feedback.txt has those cases.

<a id="insert-select-rereads-uncorrelated-subquery"></a>

# A write repeated an uncorrelated subquery

Found by an independent model's test.

**Symptom.** `INSERT ... SELECT ... WHERE (SELECT quota - count_invoices() FROM settings) > 0` stopped early.

**Cause.** A stored function made the subquery volatile, and an earlier fix interleaves such a query with its writes. MySQL caches it.

**Fix.** `plan.NewSubquery` treats an uncorrelated subquery with tables as invariant if only stored functions make it volatile.

**Siblings.** Reads, `IN`, `EXISTS`, `RAND` and `UUID`. `SQL_BUFFER_RESULT` now buffers, and a CTE with one reference no longer does.

**Test.** cached_calls.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

<a id="insert-select-through-temporary-table-sees-own-rows"></a>

# Insert select through temporary table sees own rows

Found by an independent model's test (`insert_select_through_temporary_table_sees_own_rows.py`).

**Symptom.** Trigger: a stored function that reads the target, in the select list of a query with GROUP BY without an index, a sorted join, UNION ALL or SQL_BUFFER_RESULT. Result: each row gets another number. (docs/reference/sql-compatibility.md says that the order of calls depends on the plan, but MySQL has no other plan for the grouped statement.)

**Cause.** An earlier fix introduced it. planInsert (dml/plan_insert.go, 8e2ff03) sets isBuffered only if the query itself scans the target.

**Fix.** These forms are buffered again, because MySQL uses a temporary table.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="invalid-ddl-is-accepted"></a>

# DDL that MySQL rejects succeeded

Found by an independent model's test (`invalid_statements_are_accepted.py`).

**Symptom and cause.** Checks were missing for renaming a foreign key's column in a table copy, `ALTER DATABASE CHARSET` without a name, and `PREPARE` of an invalid column. The first can stop a replica.

**Fix.** Each gets MySQL's error. A replay still accepts them from an earlier binlog.

**Wrong on the first try.** The rename was refused even if the statement dropped the foreign key. A comparison with MySQL showed that.

**Later fixes.** `DEFAULT()` of a variable gets 1166 (metadata_details.txt in internal/sql/engine/testdata). The cluster does not know the source's empty tablespaces, so a `TABLESPACE` that no table has gets 1235 instead of 3510. A session without `foreign_key_checks` is exempt, so that dumps still load.

**Test.** `TestDDLThatMySQLRejectsFails` in internal/sql/engine.

**Cost.** `PREPARE` plans table DDL once more.

<a id="joined-delete-by-primary-key-skips-child-trigger"></a>

# A joined DELETE by primary key skips a child's trigger

Found by an independent model's test (`joined_delete_by_primary_key_skips_child_trigger.py`).

**Symptom.** `DELETE i, o ... WHERE o.id = 1` removed the item by a cascade, without its trigger. MySQL deletes one item first.

**Cause.** The parent is a constant table in MySQL.

**Fix.** Constant tables and the next one are [immediate targets](bugs-writes.md#joined-delete-order-differs).

**Test.** joined_cascades.txt and joined_deletion_order.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.

<a id="joined-delete-calls-function-for-unmatched-rows"></a>

# A joined DELETE called a function for rows outside the join

Found by an independent model's test. No release had this regression.

**Symptom.** `WHERE i.id IS NULL AND archive_order(o.id)` archived 10 orders instead of 2.

**Cause.** `interleaveDeletion` tested each condition on the target before the join.

**Fix.** It no longer applies to a statement with a volatile call; see [the repeated derived table](bugs-writes.md#joined-delete-rereads-derived-table).

**Test.** joined_cascades.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

<a id="joined-delete-counts-cascaded-row"></a>

# A joined DELETE counts a row that MySQL leaves to a cascade

Found by an independent model's test.

A child with a unique key that is joined after another child is counted, and its trigger fires. By reading, `takeLeadingScans` takes it for a constant table. [joined-write-order.md](joined-write-order.md) has the fix.

**Test.** joined_write_plans.txt in internal/sql/engine/testdata.

<a id="joined-delete-misses-earlier-deletions"></a>

# Some joined DELETEs did not see their earlier deletions

Found while fixing other bugs, by comparison with MySQL 8.4.

**Symptom.** A `DELETE` removed other rows than in MySQL if a stored function read the target, or if a cascade removed the partner of a later row in a view, a correlated subquery or a join
that gives the target an index range. A join of a cascading child on an unindexed column took quadratic time.

**Cause.** MySQL deletes each row of the first table before it tests the next. Here the join was read first, or repeated whole for each row.

**Fix.** `interleaveDeletion` makes the target the outermost loop of the ordinary join, whose rows are deleted as they appear. Tables that a cascade can reach are read by lookups,
and unmerged derived tables once. Without an index, a hash table finds the primary keys of the candidates, which are read again: 1,000 rows took 0.07 s instead of 0.8 s.

**Siblings.** Over 700 statements with `CASCADE`, `SET NULL`, grandchildren, views and functions were compared with MySQL 8.4. Several targets are covered too. `NOT IN` of a cascading child differs,
which depends on MySQL's plan.

**What failed.** Repeating the join as a subquery: [the repeated derived table](bugs-writes.md#joined-delete-rereads-derived-table), [calls for unmatched rows](bugs-writes.md#joined-delete-calls-function-for-unmatched-rows)
and [locks on all rows](bugs-writes.md#straight-join-delete-locks-all-rows). This fix replaces the restrictions that those entries describe.
Exempting a first table that a unique key fixes was wrong: MySQL deletes its row at once too.

**Test.** joined_cascades.txt in internal/sql/engine/testdata and `TestInterleavedDeleteHashesUnindexedChild`.

**Cost.** A join of a view with several tables [can be quadratic](bugs-writes.md#delete-through-join-view-is-quadratic), as in MySQL. Each matching row of an unindexed child is read twice. Finding it by its key columns instead of its encoded key left keyless children quadratic,
as an independent model's test showed (`joined_delete_with_not_exists_is_quadratic.py`).

<a id="joined-delete-of-derived-table-is-quadratic"></a>

# A joined DELETE with a derived table took quadratic time

Found by an independent model's test. No release had this regression.

**Symptom.** 3,000 rows took over 10 s instead of under 0.1 s.

**Cause and fix.** Those of [the repeated derived table](bugs-writes.md#joined-delete-rereads-derived-table).

**Test.** joined_cascades.txt in internal/sql/engine/testdata shows by its rows that the table is computed once. It measures no time.

<a id="joined-delete-order-differs"></a>

# A joined DELETE deleted in another order than MySQL

Found by an independent model's fuzzer, in about 16% of its joined deletions over tables with cascades.

**Symptom.** Other rows, triggers, counts or error 1451.

**Cause.** MySQL deletes from its constant tables and from the next table as soon as a joined row has them, even if a cascade of that joined row has just removed the row.
The other targets follow in the order of the join tree, in which `RIGHT JOIN` swaps its operands, and each by its primary key. Here only one table was immediate,
constant tables were ignored, so were the cascades of a table to itself, and the others followed in the order of the join's rows.

**Fix.** `joinOrder` derives the tables whose position MySQL cannot choose, and `interleaveDeletion` makes the planner read them first.

**Siblings.** A fuzzer ran 36,000 deletions of up to four tables with `CASCADE`, `SET NULL`, `RESTRICT`, triggers, views and subqueries. On MySQL 8.4 it also ran each with every
`JOIN_PREFIX` hint and several optimizer switches. The counts are those of statements with any difference from MySQL's default plan, without refusals:

| Statements | Count | Differed before | Differ now |
|---|---|---|---|
| All tried plans agree | 25,342 | 2,010, of them 166 in rows | 41, of them 7 in rows |
| The same with a view or derived table, which ignores the hints | 8,669 | 669 | 125 |
| MySQL's plans disagree | 1,989 | 1,078 | 622 |

24 statements agreed before and do not now. Those that were examined depend on which of several tables MySQL reads first.

**Open.** If MySQL chooses the first table by cost, the join is still read before the first deletion. A refusal would reject ordinary statements such as
`DELETE p, c FROM p JOIN c`. An unindexed subquery on a cascading child also disables the immediate deletions.

**What failed.** Always reading a child directly after its constant parent fired triggers that MySQL usually skips if another table precedes the child.
A constant target within a nested join was read again after its deletion, which lost joined rows; `readsTargetsInOrder` now falls back to reading first.

**Test.** joined_deletion_order.txt in internal/sql/engine/testdata, recorded on MySQL 8.4. [joined-write-order.md](joined-write-order.md) continues with the open forms.

**Cost.** The keys of the delayed targets are sorted. No format changes.

<a id="joined-delete-rereads-derived-table"></a>

# A joined DELETE computed a derived table again after each cascade

Found by an independent model's test. No release had this regression.

**Symptom.** "Delete the oldest order of each lane" removed all 6 orders instead of 3.

**Cause.** `interleaveDeletion` repeated the whole join for each target row, including derived tables that MySQL materializes once.

**Fix.** It applies only to joins of base tables without subqueries or volatile calls (`isRepeatableJoin`). Other joins are read before the first deletion, as in 443ddc7.

**Siblings.** 24 joins were compared with MySQL 8.4 and 443ddc7. None is worse than in that release; 7 with a merged derived table [still differ](bugs-writes.md#joined-delete-misses-earlier-deletions).

**Test.** joined_cascades.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Those 7, and stored functions that read the earlier deletions, are open again.

<a id="joined-delete-with-not-exists-deletes-extra-rows"></a>

# A joined DELETE with NOT EXISTS removed extra rows

Found by an independent model's test (`joined_delete_with_not_exists_deletes_extra_rows.py`).

**Symptom.** It deleted 100 orders where MySQL deletes 1. No release had this regression.

**Cause.** The subquery [saw the cascades](bugs-writes.md#joined-delete-misses-earlier-deletions), but MySQL materializes it if that costs less.

**Fix.** A join with `EXISTS` or `IN` of a cascading table is read before the first deletion again. That left rows which MySQL deletes when it uses lookups
(`not_exists_misses_cascades.py`). So with an index, the join now runs twice: without deletions, and between them. If the first target's rows differ, MySQL's answer depends on its plan,
and the statement gets error 1235 and is undone.

**Test.** test/repro/regression/joined_delete_with_not_exists_deletes_extra_rows.py and `TestDeleteIsRefusedOnlyIfCascadesChangeItsSubquery`.

**Cost.** Such a join is read twice. The refusal also occurs if the cascades change the join itself and not the subquery. It hit 1 of 36,000 random joined deletions.
User variables that triggers have assigned are not restored.

**What failed.** Predicting the plan from the indexes. MySQL materialized an indexed child for three of five sizes.

<a id="joined-update-reads-old-value-of-first-table"></a>

# A joined UPDATE read the old value of its first table

Found while fixing other bugs, by comparison with MySQL 8.4. Partly open.

**Symptom.** `UPDATE a LEFT JOIN b ... SET b.x = a.x, a.x = 7` stored the old `a.x` in `b`. MySQL stores 7.

**Cause.** MySQL updates its first table before it evaluates the values of the later ones, whatever the order of the assignments.

**Fix.** `orderJoinedValues` does so too if `LEFT JOIN`, `STRAIGHT_JOIN` or a unique key makes that table the first.

**Open.** Joins whose order MySQL chooses by cost, and a constant table that follows its reader in the text.

**Test.** joined_update_calls.txt in internal/sql/engine/testdata. [joined-write-order.md](joined-write-order.md) continues with the open forms.

**Cost.** Such a statement reads the first table's row again for each joined row.

<a id="json-filter-after-join-locks-other-rows"></a>

# Json filter after join locks other rows

Found by an independent model's test (`json_filter_after_join_locks_other_rows.py`).

**Symptom.** Trigger: UPDATE jobs JOIN customers ... WHERE jobs.payload->>'$.k' = '1', with a TEXT column, in an open transaction. Result: the customers of all jobs are locked.

**Cause.** An earlier fix introduced it. needsJoinedRow (planner/fallible.go, 3000eaf) tests the filter after the locking lookup.

**Fix.** The prefilter of [the slow join](bugs-queries.md#json-filter-after-join-is-quadratic).

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="left-joined-delete-with-or-misses-cascade"></a>

# A joined DELETE with OR missed its cascades

Found by an independent model's test (`left_joined_delete_with_or_misses_cascade.py`).

**Symptom.** `WHERE child.id IS NULL OR ...` kept rows that MySQL deletes.

**Cause.** Any condition but `IS NULL` counted as making the join an inner one.

**Fix.** `mayRejectNulls` considers `OR`; see [the joined deletions](bugs-writes.md#joined-delete-misses-earlier-deletions).

**Test.** joined_cascades.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.

<a id="load-data-delimiter-is-transcoded"></a>

# Load data delimiter is transcoded

Found by an independent model's test (`load_data_delimiter_is_transcoded.py`).

**Symptom.** Trigger: a latin1 connection and file, and a section sign (0xA7) as the field terminator. ENCLOSED BY a thorn (0xFE) gets error 1083. Result: success with (1, NULL, NULL).

**Cause.** decodeStatements (server/text_decoder.go) converts the literal to UTF-8, and newFileSource compares those bytes with the file.

**Fix.** A delimiter is not converted.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="load-data-fails-behind-ddl"></a>

# LOAD DATA failed behind DDL

Found by an independent model's test (`load_data_fails_behind_ddl.py`).

**Symptom.** It got error 1412 after waiting for the table.

**Cause.** It forbade a new plan before it had the table lock.

**Fix.** It takes that lock before it asks for the file.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="load-data-ignores-session-settings"></a>

# LOAD DATA ignored session settings

Found by an independent model's test (`load_data_ignores_session_settings.py`).

**Symptom.** A backslash escaped under `NO_BACKSLASH_ESCAPES`, and variables had the wrong collation.

**Cause.** Both were constants.

**Fix.** They follow the mode and the database.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="load-data-remaining-differences"></a>

# LOAD DATA: SET values and character_set_database

Found by an independent model's test (`load_data_remaining_differences.py`).

**Symptom.** `DEFAULT(column)` and a subquery on a loaded column gave 1054, `RAND(1)` repeated one value, and `SET character_set_database` had no effect.

**Cause.** Each value runs alone for each row, either with the row or with a planner. The variable was always read from the catalog.

**Fix.** `DEFAULT(column)` is bound with the row. The variable holds until the next `USE`. The subquery and `RAND(literal)` get error 1235; supporting them needs one plan for the whole statement.

**Siblings.** `collation_database`, and the value `binary`.

**Test.** The `TestLoadDataLocal` tests in internal/sql/engine.

**Cost.** No format changes. Speed was not measured.

<a id="load-data-replace-accepts-short-lines"></a>

# Load data replace accepts short lines

Found by an independent model's test (`load_data_replace_accepts_short_lines.py`).

**Symptom.** Trigger: the default strict mode, REPLACE, and a line with too few fields. Result: success with a warning; the existing row's price becomes 0.

**Cause.** An earlier fix introduced it. buildRow (engine/load_rows.go, 4110242) only warns with 1261 and stores the implicit default, although REPLACE does not imply IGNORE.

**Fix.** Warnings 1261 and 1262 are errors in a strict statement.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

## An unterminated last line

**Symptom.** Its surplus field gave error 1262, where MySQL has no warning.

**Cause.** MySQL ends at the end of the file before it reports the truncation.

**Fix.** `ReadLine` does the same.

**Siblings.** A short last line, and a trailing field terminator.

**Test.** `TestLoadDataLocal`.

**Cost.** No format changes. Speed was not measured.

<a id="load-data-skips-rows"></a>

# LOAD DATA skipped rows

Found by an independent model's test (`load_data_skips_rows.py`).

**Symptom.** `IGNORE 1 LINES` on a CRLF file with a quoted header lost data rows, up to the whole file.

**Cause.** Ignored lines and surplus fields were parsed with their enclosures. MySQL skips to the next line terminator.

**Fix.** The reader skips as MySQL does, and reads only as many fields as have a destination.

**Test.** test/repro/regression/load_data_matches_mysql.py compares 600 seeded files and formats with MySQL.

**Cost.** None measured; no format changes.

<a id="load-data-stores-other-values"></a>

# LOAD DATA accepted a UTF-16 file

Found by an independent model's test (`load_data_stores_other_values.py`).

**Symptom.** It stored one corrupt row, and `SET s = DEFAULT` was ignored.

**Cause.** Nothing checked the encoding, and the assignment was dropped.

**Fix.** A byte that begins no UTF-8 character gives error 1300 with the row and the remedy, except in a binary column.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="load-data-values"></a>

# LOAD DATA stored other values than MySQL

Found by an independent model's test (`load_data_values.py`).

**Symptom.** Seven differences: a quoted `\N`, missing fields, NULL for a TIMESTAMP, doubled and unclosed quotes, `SET` that reads a column, and generated columns.

**Cause.** The reader and the row builder followed the manual rather than the server.

**Fix.** Each follows MySQL 8.4. A `SET` value that reads a loaded column and also has a subquery still gets error 1054.

**Test.** test/repro/regression/load_data_matches_mysql.py compares 600 seeded files and formats with MySQL. The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

**What failed.** Reusing one user variable across the random cases gave differences: MySQL reads it in the character set of its earlier value. Each case has its own variable now.

<a id="load-data-variable-truncates-invalid-text"></a>

# Load data variable truncates invalid text

Found by an independent model's test (`load_data_variable_truncates_invalid_text.py`).

**Symptom.** Trigger: a Windows-1252 file is read as UTF-8 and its field goes through a user variable; or a file with an emoji is read with CHARACTER SET utf8. Result: success; the name is cut at the first invalid byte, and the emoji becomes four question marks.

**Cause.** buildRow (engine/load_rows.go) calls checkEncoding only for columns, and that check ignores the limit of utf8mb3.

**Fix.** The encoding check covers both.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="lock-tables-blocks-table-that-trigger-reads"></a>

# LOCK TABLES blocked a table that a trigger reads

Found by an independent model's test.

[The expansion of triggers](bugs-writes.md#table-lock-differences) first locked every table of a write exclusively, which blocked shared locks on the source of `INSERT ... SELECT`.
Subqueries now get shared locks. All joined tables of a multi-table UPDATE or DELETE still get exclusive ones.

**Test.** `test/repro/regression/lock_tables_blocks_table_that_trigger_reads.py`, which failed before this fix.

<a id="lock-wait-differences"></a>

# Lock waits differed from InnoDB's

Found by an independent model's test.

- READ COMMITTED now unlocks a rejected row of a primary key lookup.
- Table locks use `lock_wait_timeout`, and the waits of one insert for gaps share one timeout.
- A foreign key check through a secondary index that finds its parent locked takes a second lock, which only writers of referenced keys take exclusively.
  Reusing the lock of the unique value was rejected: an upsert of the parent holds that while it waits for the row, so new deadlocks would form.

**Test.** `test/repro/regression/lock_wait_differences.py`, which fails on 443ddc7.

<a id="locking-read-of-grouped-view"></a>

# FOR UPDATE reached into a grouped view

Found by an independent model's test (`locking_read_of_grouped_view.py`).

**Symptom.** The view showed later commits, and blocked writers.

**Cause.** The tables of every view were lockable.

**Fix.** Only those of a merged view are.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="locking-trigger-refused-under-lock-tables"></a>

# A trigger's FOR UPDATE was refused under LOCK TABLES

Found by an independent model's test.

`FOR UPDATE` of a table under `LOCK TABLES ... READ` had just been given MySQL's error 1099. That also hit a trigger's locking read, whose table has only an implicit shared lock here. The error now applies only outside stored programs.

**Test.** `TestTriggerLocksRowsOfAnImplicitlyLockedTable`. **Cost.** None.

<a id="multi-table-delete-blocks-child-table"></a>

# A multi-table DELETE blocked its child table

Found by a tester, on real processes.

MySQL logs the delete of a child that its parent's cascade has already removed, and the stream took that for a divergence. `resolveCascadedRow` now accepts such a delete in a table that the same transaction has cascaded into. An update of such a row has the table copied again, unaided.

**Test.** `TestCascadesEqualInnoDB`.

<a id="multi-table-delete-interleaves-tables"></a>

# A joined DELETE alternated between its tables

Found by an independent model's test (`multi_table_delete_interleaves_tables.py`).

**Symptom.** A parent went after its first child, so other children skipped their trigger or gave 1451.

**Cause.** All targets were written for each joined row.

**Fix.** UPDATE and DELETE write one table after the other, in the order of the FROM clause.

**Test.** row_feedback.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** The rows are buffered once for each target.

<a id="mysql96-joined-delete-blocks-child"></a>

# A joined DELETE on MySQL 9.6 blocked the child table

Found by an independent model's test.

**Cause.** That version logs both the cascade and the statement's own delete of a child row. The stream accepted the second only after a cascade that it had run itself.

**Fix.** A logged change of a child counts as such a cascade for the rest of its transaction.

**Test.** `TestJoinedDeleteOfCascadedChildren`. It fails without the fix only if `MYSQL_PREFIX` has 9.6, which CI does not install.

<a id="mysql96-rejects-accepted-ddl"></a>

# MySQL 9.6 rejected DDL that the cluster had accepted

**Found by** an independent model's test.

**Symptom.** A column named `external`, or one with `MD5()`, stopped the reverse stream.

**Cause.** The cluster has the dialect of 8.4.

**Fix.** While such a source follows, its further reserved words and its removed hash functions get error 1235.

**Failed.** `information_schema.KEYWORDS` alone: 9.6 does not mark `EXTERNAL` and `SETS` as reserved.

**Test.** `TestWordsThatANewerSourceRejectsAreRefused`. Both cases were also run against MySQL 9.6.0, which CI lacks.

**Cost.** The new refusals, also on a source that has the hashing component.

<a id="negated-flag-locks-whole-queue"></a>

# NOT flag locked the whole queue

Found by an independent model's test (`negated_flag_locks_whole_queue.py`).

**Symptom.** With `SKIP LOCKED`, one worker locked every job.

**Cause.** `NOT column` gave no key range.

**Fix.** For an integer it is `= 0`.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="not-exists-disables-interleaving-and-deletes-extra-rows"></a>

# NOT EXISTS disabled the interleaving of a DELETE

Found by an independent model's test (`not_exists_disables_interleaving_and_deletes_extra_rows.py`).

**Symptom.** A `DELETE` with several targets removed rows that MySQL keeps.

**Cause.** Any [subquery on a cascading child](bugs-writes.md#joined-delete-with-not-exists-deletes-extra-rows) disabled it.

**Fix.** One that is correlated by its foreign key does not. The others still do.

**Test.** joined_cascades.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.

<a id="null-stores-first-enum-label"></a>

# NULL stored the first ENUM label

Found by an independent model's test (`null_stores_first_enum_label.py`).

**Symptom.** Under IGNORE or without strict mode, a NOT NULL ENUM got `'admin'` for NULL.

**Cause.** NULL was replaced with the value for an omitted column.

**Fix.** It is replaced with the error value, which later assignments also read.

**Test.** null_replacement.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.

<a id="ordered-delete-removes-unmatched-rows"></a>

# Ordered delete removes unmatched rows

Found by an independent model's test (`ordered_delete_removes_unmatched_rows.py`).

**Symptom.** Trigger: DELETE FROM nodes WHERE parent_id IS NULL ORDER BY id LIMIT 100, on a tree whose foreign key has ON DELETE SET NULL. Also a stored function in WHERE with ORDER BY id DESC. Result: the whole tree is deleted; the second statement deletes two rows.

**Cause.** An earlier fix introduced it. planChange (dml/plan_change.go, 8e2ff03) buffers a sorted statement only if isUpdate, and the planner replaces the sort by an index order where MySQL's single-table DELETE does not.

**Fix.** A sorted DELETE is buffered unless MySQL can read it in index order: with a LIMIT or a range on the first key, and no condition for another index.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="prepared-write-converts-strings-differently"></a>

# A prepared write converted strings by other rules

Found by an independent model's test (`prepared_write_converts_strings_differently.py`).

**Symptom.** A time that ends in `Z` got error 1292, `owner_id = ?` with `''` deleted the rows with 0, and `INTERVAL ? HOUR` did not round.

**Cause.** These parameters followed the rules of literals.

**Fix.** Each has [a context](bugs-queries.md#string-parameter-matches-neighboring-ids). Suffixes with digits, such as ` +0000 UTC`, still get 1292 in a strict write.

**Test.** parameter_contexts.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.

**What failed.** Ignoring the `Z` in `BETWEEN`, `IN` and beside an expression, where MySQL rejects it.

<a id="read-only-subquery-reads-snapshot"></a>

# A subquery of SET, DO or CALL read the snapshot of a READ ONLY transaction

A tester's lead, confirmed against MySQL 8.4.

InnoDB reads such a subquery's current rows under shared locks, also in a READ ONLY transaction. Here `CALL p((SELECT n FROM t))` passed the snapshot's value, because those locks were taken only in read-write transactions.

**Fix.** They are now taken on the leader, and a follower forwards a `DO`, `SET` or `CALL` if its text, views or routines have such a subquery (`sql/engine/subquery_placement.go`). If the transaction has a snapshot, they must have no plain read. `local` reads still take none.

**Programs that need both.** On a follower, a statement that also had a plain read, dynamic SQL or a commit still read the snapshot. Its plain reads need the follower, and its locks the leader.

| Option | Result |
|---|---|
| Forward the whole `CALL` if an argument has a subquery | Tried and undone: reporting procedures got error 1235. |
| Read current rows without locks | Not built. Two such subqueries could disagree, which neither MySQL nor the snapshot does. |
| Forward each subquery as SQL | Not built. It needs the program's variables, definer and settings on the leader, and a function in it can read the snapshot again. |
| Lock whole ranges on the leader, and read a new view on the follower | Not built. `MAX(id)` would lock the table. |
| Send each locking lookup and scan to the leader | Chosen: `txn/remote_read.go`. The engine needs no analysis, so dynamic SQL and commits work too. |

A lookup costs a round trip and a leadership check, so a statement without plain reads is still forwarded whole. A scan reads ahead by an eighth of the rows that it has returned, and locks those too. In READ COMMITTED it keeps the locks of rejected rows. The leader holds these locks in another session than those of forwarded statements: if a writer queues between the two on one row, that is a deadlock, where MySQL has none. A planned leader change does not wait for such a transaction. A leader of release 637b8e9 lacks the service, and the program gets 1235.

**Cost.** These subqueries now block writers, as in MySQL. A leader change rolls such a transaction back with 1213. A tester showed that it did so even if nothing was locked; an empty lock scope is now discarded.

**Tests.** `TestSubqueriesOfAReadOnlyTransactionLockCurrentRows`, `TestProgramInAReadOnlyTransactionCombinesLocksAndItsSnapshot`.

<a id="reads-take-no-metadata-lock"></a>

# A repeated read returned another table's rows

Found by an independent model's test.

After a RENAME swap, or `DROP n, ADD n`, a REPEATABLE READ transaction silently read other values, because names resolve in the newest catalog. Such a read now
gets 1412, on any node; `test/repro/regression/repeated_read_after_ddl.py` checks that.

That left two differences from MySQL: DDL passed the transaction instead of waiting, and a read passed `LOCK TABLES ... WRITE` and saw half of its holder's work.

**Fix.** A read records its names on its own node (`txn/read_lock.go`), and the leader polls all nodes before DDL and `LOCK TABLES ... WRITE` (`txn/reader_wait.go`). The latter also
marks its names on every node. A read of a marked name waits on the leader, and replaces its snapshot before it releases the lock. A poll can be outdated, so a reader's
own wait is an edge of the deadlock graph only if it began before the poll.

| Rejected without a trial | Why |
|---|---|
| A lock on the leader for each read | Every follower read would cost a message to the leader. |
| Queue new reads behind waiting DDL, as MySQL does | Plain reads are promised never to wait for DDL. DDL therefore waits for two rounds of readers only. |
| Take DDL's table lock before waiting for readers | An idle reader would block all writers, and each transaction that reads and then writes would deadlock. |
| Let the stream wait for readers | A dump would cost the migration its position. |

Under a steady load, the transactions that DDL passed still got 1412, mostly for a new index. Such a repeated read is now planned again with the snapshot's catalog (`txn/repeated_read.go`), which also covers the stream's DDL.

DDL does not wait for readers while one of its tables is under `LOCK TABLES ... WRITE`: gh-ost loses writes unless its RENAME is queued before it unlocks.

An independent model's test found these faults in the first version:

- `LOCK TABLES` took its table locks before it waited for readers, so a reader's foreign key check deadlocked. It now waits first, table by table.
- A follower whose reports arrived, but that could not be dialed, added 2 s to each statement. It is now skipped until a probe succeeds (`one_way_partition_stalls_table_locks.py`).
- A follower released its locks at a redundant `SET autocommit` or `UNLOCK TABLES`, and kept them after a leader change had ended the transaction.
- A read kept waiting for a table lock that a rollback had ended (`rollback_leaves_read_waiting_for_table_lock.py`).
- A table that was replaced by a view, or the reverse, did not count as changed.

**Cost.** A round trip to every node for DDL on an existing table and for `LOCK TABLES ... WRITE`, and up to 2 s just after a node has stalled. An idle transaction now blocks DDL, as in MySQL. One more peer service, which earlier releases refuse.

**Test.** `TestPlainReadsTakeMetadataLocks`.

<a id="renamed-parent-cascades-only-on-cluster"></a>

# A renamed parent cascaded only on the cluster

Found by a tester, on real processes.

After one ALTER TABLE that renames and copies a parent, MySQL 8.4 shows the children's keys with the new name but skips their actions, so the cluster deleted rows that the source kept. The binlog does not show when that ends. A first fix only copied the tables again, which failed for a delete after the copy. The stream now blocks the children, whatever foreign_key_checks is, and names the rebuild that repairs the source. For a source that is in this state for another reason, see [the sibling](bugs-cutover.md#parent-renamed-on-cluster-loses-children-after-rollback).

**Test.** `test/repro/regression/renamed_parent_cascades_only_on_cluster.py`.

<a id="reorganize-shrinks-string-partition"></a>

# REORGANIZE PARTITION could shrink a range of strings

Found by an independent model's test (`reorganize_shrinks_string_partition.py`).

**Symptom.** A later DROP PARTITION deleted the displaced rows.

**Cause.** Bounds other than numbers and dates were not compared.

**Fix.** Bounds are compared by the column's sort key. REORGANIZE with a bound that has none gets 1235.

**Siblings and limits.** Descending RANGE bounds (1493) and equal LIST values (1495) had the same gap.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "changed inputs of expressions and partitions").

**Cost.** None measured.

<a id="replaced-column-refuses-new-default-expression"></a>

# A new default on a replaced column was refused

Found by an independent model's test of an earlier fix.

The check against replacing an expression's input took the default of ALTER ... SET DEFAULT for the old one, and gave 3766. It now exempts a column that the statement edits, at no cost.

**Test.** `test/repro/regression/replaced_column_refuses_new_default_expression.py`.

<a id="replaced-equal-row-stays-invisible"></a>

# A replaced equal row stayed invisible

Found by an independent model's test.

REPLACE wrote nothing if the current row was equal, so the snapshot's older version stayed visible. It now writes the row unchanged if the snapshot has
another version, which the binlog shows as an update with equal images.

**Test.** `test/repro/regression/replaced_equal_row_stays_invisible.py`, which fails on 443ddc7.

<a id="replaced-generations-keep-their-caches"></a>

# Replaced generations kept their caches

Found by an independent model's test.

Each install of a snapshot beside an open reader added a whole storage budget. Generations now share one block cache, in which Pebble also reserves their memtables, and a replaced one drops its row cache.

**Test.** `test/repro/regression/replaced_generations_keep_their_caches.py`.

<a id="reused-foreign-key-name-with-database-move-is-refused"></a>

# A reused foreign key name was refused in another database

Found by an independent model's test.

An `ALTER TABLE` that drops and adds one foreign key name and moves the table got error 1826. MySQL accepts it.

**Cause.** 2c183597 compared with the old table's names, but MySQL checks those of the target database.

**Fix.** The old names are free if the statement's `RENAME TO` names another database and MySQL copies the table. In place, as with `foreign_key_checks=0`, MySQL gives 1826 too.

**Tried and undone.** Comparing the builder's old and new database changed nothing, because the rename is applied later.

**Siblings.** Generated names, and a name that the target database has, were compared with MySQL 8.4.

**Test.** `TestForeignKeyNameIsReusableInAnotherDatabase`.

**Cost.** None.

<a id="right-joined-delete-is-not-interleaved"></a>

# A DELETE with RIGHT JOIN and several targets removed other rows

Found by an independent model's test (`right_joined_delete_is_not_interleaved.py`).

**Symptom.** It deleted children that MySQL keeps.

**Cause.** Only the first target of the text could be [interleaved](bugs-writes.md#joined-delete-misses-earlier-deletions).

**Fix.** Any target that is read first is.

**Test.** joined_cascades.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.

<a id="seeded-rand-restarts-after-trigger"></a>

# RAND(seed) restarted after a trigger

Found by an independent model's test (`seeded_rand_restarts_after_trigger.py`).

**Symptom.** Every row got the first value.

**Cause.** The generator lived in a cache that each nested statement clears.

**Fix.** It belongs to the execution.

**Test.** stored_results.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.

<a id="select-without-read-takes-snapshot"></a>

# A SELECT that read no row took the snapshot

Found by an independent model's test.

After `WHERE 1 = 0`, `LIMIT 0` or a failed SELECT, later reads were older than in MySQL. See [the shared cause](bugs-writes.md#function-snapshot-precedes-lock).

**Test.** `test/repro/regression/select_without_read_takes_snapshot.py`, which fails on 443ddc7.

<a id="selective-statements-lock-whole-table"></a>

# Selective statements locked the whole table

Found by an independent model's test (`selective_statements_lock_whole_table.py`).

**Symptom.** A write with `STRAIGHT_JOIN` and a range on the second table locked all of the first; no release had that regression. So does `id = 'undefined' FOR UPDATE`.

**Cause.** Only equalities reached a fixed first table. A string whose conversion warns is no key.

**Fix.** Ranges, `IN` and `OR` reach it too. For an integer key, `FindBound` looks up the numeric prefix of the string and raises the warning itself
(`invalid_numeric_key_locks_whole_table.py`). A strict write still fails at its first row, as in MySQL. A `DECIMAL` key is still scanned.

**Test.** `TestJoinedDeleteLocksOnlyPropagatedRange` and `TestInvalidNumberLocksOnlyItsKey`.

**Cost.** None measured; no format changes.

<a id="session-lock-differences"></a>

# Session locks differed from MySQL's

Found by an independent model's test.

`COMMIT AND CHAIN` and a failed LOCK TABLES kept the earlier table locks, a read of an unlocked table succeeded, and `GET_LOCK(name, NULL)` took no lock. All now follow MySQL.

**Test.** `test/repro/regression/session_lock_differences.py`, which fails on 443ddc7.

<a id="set-transaction-outlives-commit"></a>

# SET TRANSACTION outlived COMMIT

Found by an independent model's test.

The pending characteristics were cleared only when a transaction began, so they reached an unrelated one. Every explicit or implicit commit, ROLLBACK, and
an assignment of the session's value now clear them.

**Test.** `test/repro/regression/set_transaction_outlives_commit.py`, which fails on 443ddc7.

<a id="show-gtid-executed-ignores-snapshot"></a>

# SHOW VARIABLES ignored the snapshot

Found by an independent model's test.

SHOW runs in a separate transaction, which hid the open one, so `gtid_executed` was the newest set. The variable now reads the suspended transaction's snapshot.

**Test.** `test/repro/regression/show_gtid_executed_ignores_snapshot.py`, which fails on 443ddc7.

<a id="small-write-differences"></a>

# Small differences in writes

Found by an independent model's test (`small_write_differences.py`).

**Symptom.** A duplicate of `INSERT ... SELECT` did not advance `AUTO_INCREMENT`, savepoint names kept accents, and a `DOUBLE(M, D)` copied to a `VARCHAR` kept trailing zeros.

**Cause.** These rules of MySQL were missing.

**Fix.** See `advanceCounter`, `savepoint.hasName` and `convertCopiedValue`.

**Siblings.** `INSERT ... SELECT` with an upsert or a trigger now reports no explicit id.

**Test.** statement_side_effects.txt and function_edge_cases.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

## Equal JSON values and unmapped characters

**Symptom.** `'[1.0]'` replaced `'[1]'`, and sjis bytes without a Unicode character were rejected or cut off.

**Cause.** MySQL compares the documents of an updated row by value, and checks only the form of a multi-byte character.

**Fix.** `hasChangedValue` and `GetValidLength` do the same.

**Siblings.** `JSON_SET`, upserts and `ON UPDATE CURRENT_TIMESTAMP`; cp932, ujis, euckr and gb2312.

**Test.** stored_value_types.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** An update that changes only JSON columns compares the two documents. That was not measured.

<a id="spill-on-full-disk-hangs-with-locks"></a>

# A spill on a full disk hung with its locks

Found by an independent model's test.

Pebble calls `Fatalf`, which never returns, if it cannot write a manifest. No scratch database is ever reopened, so its manifest and markers are now discarded instead of written. This covers spilled locks and the stream too. Stopping the node was rejected, because the transaction alone can fail.

**Test.** `test/repro/full_disk/spill_on_full_disk_hangs_with_locks.py`.

<a id="stored-function-takes-snapshot-early"></a>

# A call of a stored function took the snapshot

Found by an independent model's test.

A later read under a mutex row then missed the earlier holder's write. See [the shared cause](bugs-writes.md#function-snapshot-precedes-lock).

**Test.** `test/repro/regression/stored_function_takes_snapshot_early.py`, which fails on 443ddc7.

<a id="straight-delete-with-or-of-ranges-locks-whole-table"></a>

# A DELETE with an OR of ranges locked the whole table

Found by an independent model's test (`straight_delete_with_or_of_ranges_locks_whole_table.py`).

**Symptom.** With `STRAIGHT_JOIN`, all rows of the first table were locked. No release had this regression.

**Cause.** An `AND` within `OR` [did not reach](bugs-writes.md#selective-statements-lock-whole-table) that table.

**Fix.** It does. So does `NOT`, by De Morgan's laws. A negated comparison and `NOT BETWEEN` of integers gave no index range in any statement, and now do.

**Test.** `TestJoinedDeleteLocksOnlyPropagatedRange`.

**Cost.** None measured; no format changes.

<a id="straight-join-delete-locks-all-rows"></a>

# A DELETE with STRAIGHT_JOIN locked all rows

Found by an independent model's test. No release had this regression.

**Symptom.** `ON l.old_id = o.id WHERE l.old_id = 3` locked every order.

**Cause.** `interleaveDeletion` moved the conditions into a subquery, from which no constant reaches the target.

**Fix.** It no longer applies where they may give the target an index range (`mayImplyIndexRange`). See also [the repeated derived table](bugs-writes.md#joined-delete-rereads-derived-table).

**Test.** `TestJoinedDeleteLocksOnlyPropagatedRange`.

**Cost.** Such a join [does not see its cascades](bugs-writes.md#joined-delete-misses-earlier-deletions), as in 443ddc7.

<a id="subquery-snapshot-skips-shared-lock-check"></a>

# A subquery's snapshot skips the check of shared locks

Found by an independent model's test.

On a following cluster, a transaction read 0 with `FOR SHARE` and then 1 with a plain read. [Optimistic shared locks](bugs-stream.md#shared-lock-ignored-by-stream) were compared
with a snapshot once, at its first read. If that was in a subquery, the comparison missed the open scan and the statement's later lookups.

Such a statement now repeats the comparison at its end. If the statement fails, or a comparison is interrupted, the next plain read repeats it.

**Cost.** One more comparison, only if the source committed between the statement's first lock and its snapshot.

**Test.** `test/repro/regression/subquery_snapshot_skips_shared_lock_check.py`, which failed before this fix.

<a id="table-lock-differences"></a>

# Table locks differed from MySQL's

Found by an independent model's test.

- LOCK TABLES now expands views, triggers and the routines that they call.
- Procedures and DDL get 1099 under a READ lock.
- RENAME waits for its names before it checks them, an exclusive request precedes waiting writes, and DROP TABLE releases its lock. The cut-over
  of gh-ost needs all three, or writes land in the retired table.

**Test.** `test/repro/regression/table_lock_differences.py`, which fails on 443ddc7.

<a id="table-read-lock-ignored-while-following"></a>

# The stream ignored table locks

Found by an independent model's test (`table_read_lock_ignored_while_following.py`).

**Symptom.** Two tables read under `LOCK TABLES ... READ` or `FLUSH TABLES WITH READ LOCK` had a total that never existed. A default `mysqldump` of a following cluster was inconsistent.

**Cause.** The stream took no lock, and [the check of shared row locks](bugs-stream.md#shared-lock-ignored-by-stream) covers one transaction.

**Fix.** Both statements also lock a second key, which the stream takes from before it submits a batch, a large transaction or DDL until that is ordered. The status names the holders. The stream revokes their locks for a cutover, and at the lag at which it gives up an index build. A revoked holder gets 1152 before it can read a later state.

**Rejected.** The clients' own keys: a client's `RENAME` holds one while it waits for the end of a freeze, and revoking one would admit other clients. Failing the holder at the first change: no dump of a busy cluster would end.

**Wrong on the first try.** An idle session whose lock a rollback had ended still blocked the stream, and a cutover waited for the lag without ending the holder. `table_lock_survives_rollback.py` showed both.

**Siblings.** Cascades, DDL, account statements under the global lock, and a recopy, which does not wait but ends the holder.

**Tests.** `TestStreamWaitsForTableLocks` and `TestTableLocksOutlastNeitherRetentionNorFreeze` in test/migration.

**Cost.** The lag grows while a lock is held. With nine sessions on three nodes locking in a loop, the lag stayed below 0.2 s and the freeze took 108 ms.

<a id="temporary-table-ddl-hits-base-table"></a>

# Streamed DDL meant something else on the source

Found by an independent model's test.

In statement format, TRUNCATE of a temporary table emptied the migrated table of that name.

**Cause.** The stream executed any DDL that the planner accepted, although the text does not always determine the result.

**Fix.** `stream/inexact_ddl.go` refuses such DDL, which has its tables copied again: an event with the thread-specific flag; numbering of keyless rows; a stored column that a copy may have recomputed in the statement's zone;
a label or default that CREATE TABLE ... SELECT may have printed inexactly; a foreign key that the session's default engine ignored; a routine named with other accents.

**Cost.** Those tables are unreadable until they are copied. Each streamed CREATE TABLE costs the source one dictionary query.

**Test.** `TestStatementsWhoseTextIsNotEnough`.

<a id="transaction-starts-at-other-statement"></a>

# A transaction or its snapshot started at another statement than in MySQL

Two leads of an independent model's test, confirmed against MySQL 8.4.

**Cause.** Since [the snapshot starts at the first read](bugs-writes.md#stored-function-takes-snapshot-early), a read of a temporary InnoDB table no longer started it. And a stored function without tables used up `SET TRANSACTION`, so the next transaction ignored it.

**Fix.** Such a read keeps the snapshot, and such a function keeps the characteristics. The first version also kept them after a read of a system table, which another test showed.

**Siblings.** A read of a MyISAM table starts the snapshot here but not in MySQL. That stays, because every table is transactional here.

**Test.** `test/repro/regression/transaction_starts_at_other_statement.py`. **Cost.** None.

<a id="trigger-cascade-overwritten"></a>

# An UPDATE overwrote its trigger's cascade

Found by an independent model's test (`trigger_cascade_overwritten.py`).

**Symptom.** It committed a dangling foreign key; the DELETE form failed with 1105.

**Cause.** A row was read again only after a cascade of the statement's own Writer.

**Fix.** `refreshRow` reads it again whenever a trigger or function may have cascaded, both before the assignments and after the BEFORE triggers. That also covers upserts and REPLACE.

**Test.** row_feedback.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Two more reads of each locked row, in tables that have both a referential action and a trigger or volatile call.

<a id="unique-virtual-column-accepts-duplicate"></a>

# A unique key on DATE(timestamp) accepted a duplicate

Found by an independent model's test (`unique_virtual_column_accepts_duplicate.py`).

**Symptom.** Loaded rows had keys of another day than new rows.

**Cause.** The load reads in UTC, and writes use the session's zone.

**Fix.** The load computes such columns again in the source's global zone.

**Siblings.** Rows that a session wrote in another zone still got the global value, until the load [read the index](indexed-virtual-values.md).

**Test.** `test/repro/regression/unique_virtual_column_accepts_duplicate.py`.

**Cost.** With a global zone other than UTC, a UTC session no longer searches by that part of the index.

<a id="unmigrated-program-toggles-foreign-key-checks"></a>

# An unmigrated program that toggled foreign_key_checks lost a child

Found by a developer, as a sibling of the same bug in migrated programs, and reproduced on real processes.

**Cause.** One rows event has the `foreign_key_checks` of its first row only. The stream distrusts it for tables that a toggling function or trigger writes, but looked only at the catalog, which lacks other databases and the triggers of excluded tables.

**Fix.** `stream/unmigrated_programs.go` reads those programs from the source when the stream starts, if the migration omits anything and has a cascade. It then follows their CREATE and DROP statements. If such a program has changed or gone while no stream ran, the tables are compared again.

**Hidden triggers.** An account without `TRIGGER` on an unmigrated database cannot see its triggers. It first seemed that they leave no trace, but MySQL logs a table map for every table that a statement has locked for writing, even one without a changed row.
The stream now distrusts a rows event with several parent rows if its statement has mapped a table of such a database (`stream/hidden_triggers.go`). An ordinary audit trigger does not cause that, because its rows separate those of the parent into events of their own.

**Siblings.** No map is logged for a database that a binlog filter omits, but the preflight refuses filters. MySQL with GTIDs refuses such a trigger on a MyISAM table (error 1785). Distrusting every multi-row change of a parent instead would copy ordinary tables without end.

**Tests.** `TestUnmigratedProgramTogglesKeyChecks`, `TestHiddenTriggerTogglesKeyChecks`.

**Cost.** Three dictionary queries at each start of such a stream. With limited grants, a statement that changes several parent rows and writes to another database has the children copied again.

<a id="unnamed-index-replaces-explicit-index"></a>

# An unnamed index replaced an explicit one

Found by a tester, on real processes.

The inference of implicit indexes matched the source's indexes by name, and the new index would take the old one's name. It now compares their columns too.

**Test.** `test/repro/regression/unnamed_index_replaces_explicit_index.py`.

<a id="unrelated-source-write-aborts-shared-reader"></a>

# An unrelated write on the source aborts a reader with shared locks

Found by an independent model's test.

On a following cluster, a SERIALIZABLE transaction with 10,500 key lookups got 1213 after any write on the source.
[Optimistic shared locks](bugs-stream.md#shared-lock-ignored-by-stream) stopped recording key ranges at 10,000, duplicates included, and then treated every transaction of the source as a conflict.

At that count, the ranges are now sorted and overlapping ones merged. If more than 5,000 remain, consecutive ranges of one index are merged in pairs. Scans and lookups share this code.

**Cost.** A merged pair also covers the rows between its ranges: they are compared too, and a change of one gives 1213. An exact set would need memory for each lookup.

**Test.** `test/repro/regression/unrelated_source_write_aborts_shared_reader.py`, which failed before this fix.

<a id="unsigned-subtraction-in-or-locks-all-rows"></a>

# An OR with an unsigned subtraction locked all rows

Found by an independent model's test.

**Symptom.** A joined `UPDATE` of two keys scanned and locked its table.

**Cause.** An earlier fix tests such a condition after the join, and no range was derived from it.

**Fix.** Its comparisons that cannot fail give an implied condition.

**Siblings.** JSON functions of a text column take the same path.

**Test.** The script, now in test/repro/regression.

**Cost.** No format changes. Speed was not measured.

<a id="update-of-one-row-with-exists-is-refused"></a>

# An UPDATE of one row with EXISTS was refused

Found by an independent model's test (`update_of_one_row_with_exists_is_refused.py`).

**Symptom.** `WHERE id = @id AND EXISTS (...)` got a needless 1235.

**Cause.** [The new refusal](bugs-writes.md#update-with-subquery-reads-new-value) did not count a user variable as a constant.

**Fix.** It does.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="update-with-anti-join-reads-new-value"></a>

# An UPDATE with NOT EXISTS read the new value

Found by an independent model's test.

**Symptom.** `SET status = 'shipped', previous = status WHERE status = 'paid' AND NOT EXISTS (...)` stored `shipped` twice. MySQL stores `paid`.

**Cause.** With `IN` or `EXISTS`, MySQL runs the statement as a join. It buffers the values if another table comes first or if it reads an index that it changes. Only the join order was considered.

**Fix.** `predictBuffering` in binder/semi_join.go gives the old value, the new one, or error 1235 where the plan decides.

**Siblings.** 200 combinations of subquery, index and assigned column: each is equal or refused. They include `JSON_TABLE`, `IS TRUE`, `LIMIT` in `EXISTS` and unique lookups.

**What failed.** The first version applied to scalar subqueries too, for which MySQL keeps the single-table path. The next gave the old value for any equality on a changed index, which [was wrong](bugs-writes.md#update-with-subquery-stores-old-value). So the statement above gets error 1235.

**Test.** buffered_updates.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** More plan-dependent forms get error 1235.

<a id="update-with-subquery-reads-new-value"></a>

# UPDATE with a subquery read the new value

Found by an independent model's test (`update_with_subquery_reads_new_value.py`).

**Symptom.** `SET status = 'shipped', previous = status WHERE id IN (SELECT ...)` stored the new status, and MySQL the old one.

**Cause.** MySQL runs it as a join, and reads the old value unless its plan starts with the target.

**Fix.** Error 1235, as for the same statement with `JOIN`. Neither value is right for every plan.

**Siblings.** Of 16 forms, the seven that gave the old value in MySQL are refused. `ORDER BY`, `LIMIT`, `NOT IN`, `NOT EXISTS`, aggregates and lookups of a unique key give the new value, and still work.

**Test.** The script, now in test/repro/regression. Also the example in docs/reference/sql-compatibility.md.

**Cost.** No format changes. Speed was not measured.

<a id="update-with-subquery-stores-old-value"></a>

# An UPDATE with a subquery read the old value

Found by an independent model's test. No release had this regression.

**Symptom.** `SET quantity = quantity + 1000, total = quantity * 2 WHERE code = 3 AND NOT EXISTS (...)` computed `total` from the old quantity, and MySQL from the new one.

**Cause.** `predictBuffering` assumed that MySQL reads a changed index for any equality. It scans if the value is frequent or has another type or collation. `HAVING`, which prevents a semi join, was ignored.

**Fix.** A condition on a changed secondary index gets error 1235, because statistics decide. A subquery with `HAVING` counts as no semi join.

**Siblings.** A unique lookup in the subquery that converts a text column is refused too. Of 105 forms, 49 equal MySQL 8.4 and 56 are refused.

**Test.** `TestUpdateWithPlanDependentValueIsRefused`, and buffered_updates.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** The refusal includes statements for which 443ddc7 happened to store the same value as MySQL. Its message names the two rewrites.

<a id="upsert-of-id-overwrites-other-row"></a>

# An upsert of the id overwrote other rows

Found by an independent model's test (`upsert_of_id_overwrites_other_row.py`).

**Symptom.** With `id = VALUES(id)`, every later row of the statement was written over the first match.

**Cause.** A generated id passed to the next row whenever its row was not inserted, although the update had stored it.

**Fix.** The sequence keeps an id that the update stores, and gives MySQL's error 1869 if the update takes another reserved one. A sibling: a batch that passed the largest id repeated it, and now gets 1467.

**Test.** generated_ids.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.

<a id="write-does-not-lock-view-or-function"></a>

# A write did not lock its view or function

Found by an independent model's test.

Two inserts through one view landed in different tables. A statement that writes or locks now holds a shared lock on the names of its views and functions, and
is planned again if one changed meanwhile. DDL takes that name exclusively. The cost is one lock for each object.

**Test.** `test/repro/regression/write_does_not_lock_view_or_function.py`, which fails on 443ddc7.

<a id="write-evaluates-all-rows-first"></a>

# A write evaluated all rows before the first change

Found by an independent model's test (`write_evaluates_all_rows_first.py`).

**Symptom.** `INSERT ... SELECT next_number()` stored one number, and `DELETE ... WHERE count_copies(g) > 1` deleted every copy.

**Cause.** Every write buffered its whole query. MySQL does so only where it could meet its own rows.

**Fix.** sql/dml/feedback.go writes each row before reading the next if the query can see earlier ones: through a volatile call, a user variable, or a table that a referential action can reach. It still buffers where MySQL does: a query that reads the target, and an UPDATE with ORDER BY or of the searched key. An UPDATE or DELETE with a join always buffers; there MySQL's result depends on its plan. A row whose key a trigger moves is remembered, so that no later range updates it again.

**Test.** row_feedback.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Other statements run as before.

**What failed.** Error 1235 for such statements was the first plan, but applications send them.

<a id="writes-that-mysql-refuses"></a>

# Foreign keys accepted writes that InnoDB rejects

Found by an independent model's test (`writes_that_mysql_refuses.py`).

**Symptom.** A row that referred to itself could be deleted or get a new key, and a row without a parent could get a new primary key.

**Cause.** The checks ran after the whole row was written. InnoDB changes one index after the other, and inserts every entry again for a new primary key.

**Fix.** `isOwnChild` finds the row itself if the child's index follows the parent's. A new primary key checks all foreign keys of the row, except in a cascade.

**Siblings.** `REPLACE`, `CASCADE`, `SET NULL` and secondary parent keys. If the child's index comes first, MySQL also rejects a new row that refers to itself; that is accepted here.

**Test.** self_references.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** A change of a primary key locks the parents of the row. No format changes.

## Error 1746 without a changed row

**Symptom.** `CREATE TABLE ... SELECT` accepted a function whose write matched no row.

**Cause.** Only the write of a row was checked.

**Fix.** Each write statement checks its targets first.

**Siblings.** MySQL also rejects a function that is never called, and one in `CREATE TEMPORARY TABLE`. Both are still accepted.

**Test.** rejected_statements.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
