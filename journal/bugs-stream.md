<a id="auto-increment-reissued-after-source-restart"></a>

# An `AUTO_INCREMENT` value was given out twice

**Found by** an independent model's test.

**Symptom.** After a restart of the source, the cluster reused the id of a deleted row.

**Cause.** For a table outside InnoDB's dictionary cache, `information_schema.tables` shows the last used value instead of the next.

**Fix.** The cutover opens those tables first.

**Test.** `test/repro/regression/auto_increment_reissued_after_source_restart.py`.

**Cost.** One query in the freeze for every 50 such tables.

<a id="cascade-char-to-varchar"></a>

# Cascades differed from InnoDB's

Found by an independent model's test.

Between CHAR and VARCHAR, the stream stored another value than the source, kept a row that it deleted, and deleted one that it kept.

**Cause.** InnoDB compares and copies stored bytes, so a CHAR has its padding: to its length in bytes, or to its full size under ROW_FORMAT=REDUNDANT and in wide character sets. Under NO PAD it strips spaces only if the searching side is a CHAR.
It writes only the columns that changed in the parent, and runs the actions index by index. The stream and client statements each had a simpler model.

**Fix.** Both use `rowcodec.NewKeySearch`, `rowcodec.PadChar` and `Catalog.ListReferencesInExecutionOrder`. The test runs 30 pairs of types and collations on MySQL, through the stream and as a client, and compares errors and rows.

**Siblings.** The check of a child's parent uses the same search. Not covered: InnoDB orders secondary indexes by creation, which a loaded definition does not show; and in utf16, MySQL 8.4 itself stored garbage for a cascade from VARCHAR to CHAR.

**Cost.** As on MySQL, an unpadded VARCHAR no longer finds its CHAR parent under a NO PAD collation.

**Test.** `TestCascadesEqualInnoDB`.

<a id="cascade-differs-after-source-restart"></a>

# The stream ran cascades that a restarted source had skipped

Found by a tester's history checker.

**Cause.** If sessions open a parent and its child concurrently for the first time, MySQL 8.4.2 can skip a cascade. Only a foreign key's very first cascade had the child compared, so the cutover lost those orphans.

**Fix.** The record of a first cascade now includes the start time of the source's process. After each start, the source is asked for an orphan at the first 16 cascades of each foreign key, and the child is compared again.

**What failed.** One query for each cascade delayed a tester's `DELETE` with 60 foreign keys by 21 s over a 20 ms link. The conditions of a transaction now share a query, which `test/repro/regression/orphan_queries_stall_stream.py` checks. If that fails, each is evaluated alone, since one dropped table otherwise hid the orphans of the others (`batched_orphan_query_hides_skipped_cascade.py`, now part of `TestDetachedCascadeRefusesTheCutover`). The delay (`orphan_queries_stall_stream.py`) has no test, because it shows only as time.

**Remaining.** A skipped cascade that leaves no orphan, as with `REPLACE`, is [found only by that comparison](bugs-cutover.md#parent-renamed-on-cluster-loses-children-after-rollback).

**Test.** `TestCascadesAreCheckedAgainAfterSourceRestart`. **Cost.** Up to 16 queries, and one scan of the child, for each foreign key after each restart.

<a id="cascade-from-myisam-parent"></a>

# A MyISAM parent cascaded only on the cluster

Found by a tester, on real processes.

InnoDB does not find a parent of another engine, or a partitioned one, and so runs no action for it. The cluster deleted the children. `ListReferencesInExecutionOrder` now returns no key for such a parent, in the stream and for clients.

**Test.** `TestMyISAMParentDoesNotCascade`.

<a id="cascade-from-unmigrated-grandparent"></a>

# A cascade from an unmigrated grandparent was lost

Found by an independent model's test.

A key that was added after the start let deleted rows survive the cutover. [Cascades through invalid tables](bugs-stream.md#cascade-through-invalid-tables) has the cause and the fix.

**Test.** `TestHiddenCascadesInvalidateTheirTargets`.

<a id="cascade-holds-all-children-in-memory"></a>

# A cascade kept all child rows in memory

Found by an independent model's test.

A node with a budget of 256 MiB reached 966 MiB. `findRows` kept each decoded row, although only its key is used. It now keeps the keys, and the test peaks at 167 MiB.

**Test.** `test/repro/regression/cascade_holds_all_children_in_memory.py`.

<a id="cascade-order-differs"></a>

# Referential actions ran in the order of their names

Found by an independent model's test.

A SET NULL ran before the CASCADE on the primary key, so a deleted grandchild survived. [The CHAR and VARCHAR bug](bugs-stream.md#cascade-char-to-varchar) has the cause and the fix.

**Test.** `TestCascadesEqualInnoDB`.

<a id="cascade-order-of-secondary-keys"></a>

# Cascades through two secondary keys ran in another order than on the source

Found by a developer, from reading, and then reproduced on real processes.

**Symptom.** A parent had a SET NULL on one unique key and a CASCADE on another, which was added later. The source kept a grandchild that the cluster deleted.

**Cause.** InnoDB runs actions index by index, and appends a new index to its list. The definition, which the stream followed, sorts NOT NULL unique keys first.

**Fix.** The order in the source's memory cannot be read, but it equals the definition's if the index IDs are in that order too. `stream/cascade_order.go` finds the pairs of foreign keys in which one action, or one that it causes, updates a column by which the other finds its rows. Only for such a parent does it read the IDs. If their order differs or is hidden, a change that triggers both actions has the children copied again.

**Test.** `TestCascadesThroughTwoSecondaryKeys`, which also requires no copy for indexes in the usual order.

**Cost.** Repeated copies for such a schema, until the parent is rebuilt on the source, as the status says.

<a id="cascade-overwrites-unchanged-columns"></a>

# A cascade overwrote unchanged columns

Found by an independent model's test.

ON UPDATE CASCADE of a composite key turned the child's 'DE' into the parent's 'de'. [The CHAR and VARCHAR bug](bugs-stream.md#cascade-char-to-varchar) has the cause and the fix.

**Test.** `TestCascadesEqualInnoDB`.

<a id="cascade-through-invalid-tables"></a>

# Cascades through tables that the cluster lacks were lost

Found by an independent model's test.

A delete cascaded through two invalid tables, and the valid grandchild kept its row.

**Cause.** The stream follows the foreign keys in its catalog, and stopped at the first table that was invalid or absent.

**Fix.** Every table that a change may reach is either maintained or invalid:

- `checkSkippedEvent` continues through invalid tables.
- Skipped DDL that adds a foreign key, renames a table or does not parse also invalidates the descendants, because the catalog will not show the new path.
- DDL that adds a cascade from a table outside the migration blocks its table, as the preflight would have refused it.
- A table of a dump is read from the source if one of its cascade ancestors is not in the dump.

**Cost.** More tables are copied again after such DDL.

**Test.** `TestHiddenCascadesInvalidateTheirTargets`.

<a id="cascade-trims-last-byte-of-wide-char"></a>

# A cascade trimmed a byte of a wide character

Found by a tester, on real processes.

A utf32 key that ends in U+0420 lost its last byte, so its children survived. [The CHAR and VARCHAR bug](bugs-stream.md#cascade-char-to-varchar) has the cause and the fix.

**Test.** `TestCascadesEqualInnoDB`.

<a id="ddl-after-failover-hides-missing-trigger"></a>

# DDL after a failover hides a missing trigger

Found by an independent model's test. Under continuous DDL, a cutover succeeded although only the promoted replica had a trigger.

**Cause.** When DDL interrupted the comparison of definitions, its fallback listed only tables.

**Fix.** The fallback is gone. The full comparison runs during the freeze instead, where the fence stops DDL. A leader that takes over an attempt compares there too.

**Cost.** In those cases the freeze includes one comparison of all definitions.

**Test.** `test/repro/regression/ddl_after_failover_hides_missing_trigger.py`.

<a id="discarded-tablespace-stops-stream"></a>

# DISCARD TABLESPACE stopped the stream, and CREATE TABLE ... SELECT gained defaults

Both were found by a tester's random DDL.

**Cause and fix.** The copy that follows `DISCARD TABLESPACE` got error 1814, which stopped the migration. It now blocks that table and names the remedy. At first it blocked every table being copied (`discarded_tablespace_blocks_other_tables.py`). A probe with `LIMIT 1` then missed a later partition (`discarded_partition_blocks_other_tables.py`), and blocking all partitioned tables in that case blocked intact ones (`discarded_partition_blocks_other_partitioned_tables.py`). Each partition and subpartition is now probed.
MySQL logs `CREATE TABLE ... SELECT` as a definition, in which a nullable column without `DEFAULT` has none. The stream gave it `DEFAULT NULL`, so the cutover was refused. It now takes the defaults from the text read as a definition. Copying such a table instead refused reads after an ordinary `SELECT MAX(id)`.

**Tests.** `TestDroppedDefaultAndDiscardedTablespace`, `TestDiscardedPartitionBlocksOnlyItsTable`. **Cost.** None.

<a id="dropped-loadable-function-stops-stream"></a>

# DROP FUNCTION of a loadable function stopped the stream

Found by a tester.

**Cause and fix.** The stream took it for a stored function, which needs a database. It now skips such a statement, and the `CREATE FUNCTION ... SONAME` too.

**Test.** `TestLoadableFunctionsDoNotStopStream`. **Cost.** None.

<a id="foreign-key-of-invalid-table-misses-cascade"></a>

# A new foreign key of an invalid table hid a cascade

Found by a tester, on real processes.

Its child kept deleted rows. [Cascades through invalid tables](bugs-stream.md#cascade-through-invalid-tables) has the cause and the fix.

**Test.** `TestHiddenCascadesInvalidateTheirTargets`.

<a id="foreign-key-to-table-left-behind"></a>

# A foreign key to a table left behind passed the cutover

Found by an independent model's test.

Inserts then got 1452. `checkKeys` now covers keys without a cascade, and the cutover repeats it on the current catalog, together with the checks of privileges and binlog filters.

**Test.** `test/repro/regression/foreign_key_to_table_left_behind.py`.

<a id="gtids-added-to-purged-hang-silently"></a>

# GTIDs added to gtid_purged were awaited forever

Found by an independent model's test.

The stream checked gtid_purged only when it connected. It now checks again when awaited transactions stay absent while the source is idle or sends later ones. The watch for DDL does so after 3 s.

**Test.** `test/repro/regression/gtids_added_to_purged_hang_silently.py`.

<a id="index-build-outlasts-retention"></a>

# An index build cost the stream its position

Found by an independent model's test.

The stream waited for the build without a limit, and the source purged its binlog.

`runBuild` now cancels a build half of the retention after the source's commit, by the source's clock, so a leader change does not extend it. The table is then copied again, [without stopping the stream](bugs-load.md#single-snapshot-outlasts-retention). The limit is at most 6 hours, so a series of builds cannot increase the lag without bound.

**Rejected.** A spool of the whole binlog would be lost with its leader. **Cost.** The table is unreadable during its copy, and the cancelled work is wasted.

**Test.** `test/repro/regression/index_build_outlasts_retention.py`.

<a id="interrupted-stream-skips-encryption-check"></a>

# A restart of the stream skipped the check for encryption

Found by the regression script `encrypted_table_still_stored_without_consent.py`, which failed once in the suite, and then in 7 of 24 simultaneous runs.

**Cause.** The check followed the statement's commit. The recopy of the script's first table cancelled the stream between the two, and the next stream did not repeat the check. A crash at that point does the same.

**Fix.** The source is asked before the commit. The tables of a tablespace become invalid before the statement's GTID, and a renamed table in the same log entry.
Checking all tables at each connection was rejected: it would block those of a migration that 443ddc7 started with `--store-unencrypted`, since that release did not record the flag.

**Siblings.** The record of an unmigrated program that uses `foreign_key_checks` also followed its commit. After a crash there, a program that the source had dropped again was never noticed, and the cutover lost a child row. That record now precedes the GTID.
The check for substituted engines is repeated by each connection. All other checks of the stream precede the commit.

**Tests.** `TestEncryptionCheckSurvivesCrashAfterStatement`, `TestDroppedProgramIsRecordedBeforeCrash`, and the script with its original checks.

**Cost.** None: the queries are the same.

<a id="lag-understated-after-set-timestamp"></a>

# A future SET TIMESTAMP hid the lag

Found by an independent model's test.

MySQL 5.7 logs only the session's clock. The lag monitor now ignores a commit time beyond the source's clock.

**Test.** `test/repro/regression/lag_understated_after_set_timestamp.py`.

<a id="leader-crash-hides-reused-gtids"></a>

# A leader crash hid that a restored source reused GTIDs

**Problem.** The [first fix](bugs-stream.md#restored-source-reuses-gtids) recorded the last transaction every 2 s, and read it again only after a restart of the source.
A cutover succeeded without the source's new writes in four cases.

| Case | Fix |
|---|---|
| The leader crashes or pauses within those 2 s | Each batch writes the record, atomically with its rows. |
| MySQL 5.7, whose commit times are whole seconds of the session's clock | The record has a hash of the transaction's first MiB of events. It includes their file offsets, so it also depends on the sizes of earlier transactions. |
| A resumed memory image, which keeps its start time | Every connection is checked, after its request, and so is a change of the number of connections. A cutover checks too, because a dead connection takes 30 s to time out. |
| The source has purged the transaction | All tables are compared once, and again after each restart until a new transaction is applied. |

The check now also covers a source that is a Transload server, by commit time only, because its nodes may have other file offsets.

**Rejected.** Comparing after every restart scans all data. Requesting the stream itself one transaction early saves one search of a binlog file, but the source rejects
that request after a purge, and striped connections would each need a special case. A second connection does its search while the first does.

**Cost.** A record in each batch had been rejected because each write copied the list of all records. That copy also made the memory of a load quadratic in its tables.
The records are now a copy-on-write B-tree. One run of `go test -bench RecordWrite ./internal/store/statemachine` on a busy machine:

| Records | Sorted slice | B-tree |
|---|---|---|
| 10 | 1.3 µs, 0.7 kB | 1.4 µs, 1.1 kB |
| 2,000 | 66 µs, 82 kB | 4.0 µs, 5.3 kB |
| 40,000 | 1,535 µs, 1,606 kB | 4.6 µs, 7.2 kB |

**Limits.** If the transaction was already found purged, a changed start time or [another binlog file](check-stream-and-founding.md) causes another comparison. On 5.7, two histories pass if their last transactions agree in rows, second, XID and offset.

**Tests.** `TestSourceThatReturnsFromACopyOfItsDiskStopsStream` (8.4 and 5.7), `TestRestoredSourceThatHasPurgedReusedGTIDsIsCompared`, `TestRecordWriteDoesNotCopyAllRecords`,
and `leader_crash_hides_reused_gtids.py` and `resumed_image_reuses_gtids.py` in `test/repro/regression`.

<a id="malformed-greeting-ends-node"></a>

# A malformed greeting ended the node

Found by one failure of `TestStoredDataOpens` on a busy host.

**Symptom.** The node exited with a panic while it connected to its old source.

**Cause.** The client library indexes the server's greeting without checking its length. Probably another program was listening at the address in the fixture.

**Fix.** `dial`, which opens every connection to a source, turns the panic into an error that is retried.

**Test.** `TestTruncatedGreetingIsATransientError` in internal/migration/source.

**Cost.** None.

<a id="mysql80-compressed-size-251-stops-stream"></a>

# A compressed transaction of 251 bytes stopped the stream

Found by an independent model's test.

MySQL 8.0.21 writes the field length 1 for that three-byte number. Like MySQL, the reader now ignores the length of the fields that it knows.

**Test.** `test/repro/regression/mysql80_compressed_size_251_stops_stream.py`.

<a id="online-alter-drops-streamed-transaction"></a>

# An online ALTER dropped a streamed transaction

Found by an independent model's test.

The online build did not see streamed transactions that travel as files, and published a copy with 2 of 1,002 rows. A client's DDL now runs
under `Epoch.RunWithAuthority`, which cancels it with 1213 when the writes of its database move. See [the shared cause](bugs-cutover.md#transaction-survives-rollback).

**Test.** `test/repro/regression/online_alter_drops_streamed_transaction.py`, which fails on 443ddc7.

<a id="online-ddl-misses-streamed-rows"></a>

# ADD UNIQUE and DROP PARTITION missed streamed rows

Found by an independent model's test.

They succeeded over duplicates, and left rows of the dropped partition. The cause and the fix are those of [the online ALTER](bugs-stream.md#online-alter-drops-streamed-transaction).

**Test.** `test/repro/regression/online_ddl_misses_streamed_rows.py`, which fails on 443ddc7.

<a id="purge-margin-resets-at-leader-change"></a>

# A leader change reset the lag

**Found by** an independent model's test.

**Symptom.** The lag of a paused migration started again at zero.

**Cause.** A new leader knew no commit time of the backlog.

**Fix.** It reads the first unapplied transaction from the source's binlog, at once if the stream is stopped and otherwise after a second without a commit.

**Test.** `test/repro/regression/purge_margin_resets_at_leader_change.py`.

**Cost.** None.

<a id="reset-binlog-skips-reused-gtids"></a>

# The stream skipped transactions after a reset of the source's binlog

Found by a tester.

**Cause.** After `RESET BINARY LOGS AND GTIDS`, new transactions get the numbers of applied ones. Once the source had passed the position again, the GTID sets looked healthy, and a cutover lost those rows.

**Fix.** Each connection, and each attempt of a load, records the oldest file's number, `gtid_purged`, and the oldest transaction's commit time (`stream/binlog_reset.go`). If they have changed as no purge can change them, and the binlog has applied GTIDs of that server, the migration stops. A connection that stays silent although the source has moved on repeats the check (`TestBinlogResetStopsConnectedStream`). A reset that restores `gtid_purged` to the position is harmless and accepted.
Reading the last applied transaction again was rejected, because the source scans up to a whole file to find it.

**What failed.** A tester showed that a purge between two of those reads looked like a reset. The record now has a lower bound of the file number.

**Test.** `TestBinlogResetIsNotInferredFromConcurrentPurge`, `TestBinlogResetStopsStreamOnlyIfGTIDsAreReused`, `TestBinlogResetStopsLoad`. **Cost.** Two short connections for each start of the stream.

## A load that began at an empty binlog

Suspected by an independent model, and reproduced by `TestBinlogResetStopsLoadThatBeganAtEmptyBinlog`. The record had no first transaction, and the load's short connections never completed it. They now do, and so does the first snapshot.

<a id="restored-source-reuses-gtids"></a>

# A source that returned from a copy of its disk reused applied GTIDs

Found by an independent model's test. The cluster skipped the new transactions with those numbers, and the cutover succeeded.

**Cause.** The [check for a reset](bugs-stream.md#reset-binlog-skips-reused-gtids) identified only the start of the binlog.

**Fix.** Every 2 s, and when its connection fails, the stream records the GTID and commit time of its last transaction (`stream/binlog_truncation.go`). After a restart of the same server, it reads that transaction again. If nothing was streamed since the load, it records the load's last transaction.

**Rejected.** A record in each batch copies the list of all records. Comparing commit times with the server's start misses a second restart, and trusts `SET TIMESTAMP` on 5.7.

**Limits.** A leader that is paused or lost together with the source has not recorded its last 2 s. A source that has purged the transaction cannot be checked. A [later change](bugs-stream.md#leader-crash-hides-reused-gtids) removed both limits.

**Test.** `TestSourceThatReturnsFromACopyOfItsDiskStopsStream`.

**Cost.** One small log entry every 2 s of activity, in a record that earlier releases ignore. The source searches one binlog file after each restart.

<a id="shared-lock-ignored-by-stream"></a>

# The stream wrote under a shared lock

Found by an independent model's test.

A SERIALIZABLE transaction read a row before the cutover and wrote it back afterward, which lost the source's increment. That now gets 1213.
See [the shared cause](bugs-cutover.md#transaction-survives-rollback).

A sibling needs no cutover: two `FOR SHARE` reads of a following database could differ. Those locks are now optimistic: each statement
compares the ranges that its transaction has read with a current view, and gets 1213 if they differ. That costs a repeated read of them while the source writes.
Refusing such locks would have broken SERIALIZABLE readers, and [one fixed view](bugs-queries.md#shared-read-goes-back-while-following) gave stale reads.

**Test.** `test/repro/regression/shared_lock_ignored_by_stream.py`, which fails on 443ddc7.

<a id="stream-stays-on-demoted-source"></a>

# The stream stayed on a demoted source

Found by a tester.

**Cause.** A switchover by DNS or a proxy leaves established connections alone. The demoted server looked idle, so the lag was 0 while the promoted one took writes.

**Fix.** The lag monitor compares its server's `server_uuid` with that of a new connection. If it differs, the monitor and the stream reconnect. The connection of a cutover also makes the stream reconnect, and that of the stream the monitor, which otherwise missed a switchback.

**What failed.** Two logins every 5 s, which a tester showed to lock the account after a change of its password, and to use up `MAX_CONNECTIONS_PER_HOUR`. Logins now end after one refusal, and are frequent only just after the server has become read-only and idle.

**Test.** `test/repro/regression/stream_stays_on_demoted_source.py`, and beside it `stream_stays_on_demoted_source_after_switchback.py` and `identity_probes_lock_source_account.py`. **Cost.** One login every 5 minutes, or every minute on an idle read-only source. The status was outdated for that long; see below.

**`wait`** succeeded meanwhile too. It now has the leader log in once more before it succeeds, and waits for the GTID set of another server. If that login fails, it succeeds with a warning, and after a refusal it tries no more. The test is `test/repro/regression/wait_succeeds_just_after_switchover.py`.

**The status** showed a lag of 0 until the next login. Rare logins are needed only for an account with an hourly limit, which `SHOW CREATE USER` shows on 5.7 and 8.4. Other accounts now log in
every second on an idle server. They also log in every 5 s on a busy one, because a heartbeat job can keep writing to a demoted server. Without a successful login in 10 s, the status has `lag_is_unknown`.
Setting `connected` to false instead would keep a limited account from ever cutting over. The cost is up to 86,400 logins a day. The test is `test/repro/regression/status_is_outdated_after_switchover.py`.

<a id="stream-waits-for-compaction-forever"></a>

# The stream waited for a compaction that was not due

Found by an independent model's test.

A streamed CREATE INDEX stopped the stream for good. See [the shared cause](bugs-consensus.md#bulk-write-waits-for-compaction-forever).

**Test.** `TestChainOfOverlappingFilesIsCompacted`.

<a id="streamed-alter-computes-other-values"></a>

# Generated dates differed after streamed DDL

Found by an independent model's test.

A virtual DATE() of a zero date was NULL, because casts applied sql_mode to DATE and DATETIME columns, which MySQL does not do; `castToDateTime` corrects that, except in the keys of functional indexes, which are stored. For the stored column: [DDL on temporary tables](bugs-writes.md#temporary-table-ddl-hits-base-table) has the cause and the fix.

**Test.** `TestStatementsWhoseTextIsNotEnough`.

<a id="streamed-create-select-crashes-leader"></a>

# A streamed CREATE TABLE ... SELECT crashed the leader

Found by a model's review of the tests.

The [check for hidden encryption](bugs-load.md#encrypted-table-still-stored-without-consent) caused this. It read the classification of each resolved statement, but `decodeAgain` clears that when it decodes the rows of a new table.

The check now runs only if the classification exists. It concerns renames and `ALTER TABLESPACE`, which have no rows.

**Tests.** `TestStatementsWhoseTextIsNotEnough`, `TestStreamScripts` and `TestDDLReplaysFromEveryClientCharacterSet`.

<a id="streamed-ddl-gets-other-definition"></a>

# Streamed DDL got another definition

Found by a tester, on real processes.

The text that MySQL generates for CREATE TABLE ... SELECT has backslash escapes in every mode, so the reader now clears NO_BACKSLASH_ESCAPES. The rename is [a defect of MySQL](bugs-writes.md#renamed-parent-cascades-only-on-cluster). For the default engine: [DDL on temporary tables](bugs-writes.md#temporary-table-ddl-hits-base-table) has the cause and the fix.

**Test.** `TestStatementsWhoseTextIsNotEnough`.

<a id="streamed-grant-becomes-pattern"></a>

# A streamed GRANT became a pattern

Found by an independent model's test.

Under partial_revokes only the copy of the accounts escaped wildcards. The stream now uses the same function, for REVOKE and the default database too.

**Test.** `test/repro/regression/streamed_grant_becomes_pattern.py`.

<a id="streamed-table-view-gains-columns"></a>

# A streamed view AS TABLE gained columns

Found by an independent model's test.

[Rebound names](bugs-stream.md#streamed-view-rebinds-names) has the cause and the fix.

**Test.** `TestStatementsWhoseTextIsNotEnough`.

<a id="streamed-view-rebinds-names"></a>

# Streamed views changed their meaning

Found by an independent model's test.

MySQL resolves a view's names once, and the cluster at each use, so a later ADD COLUMN changed or broke a view.

**Fix** (`stream/view_names.go`). Before DDL adds a column that a view's text could mean (an unqualified name, NATURAL or TABLE), the view is invalidated, and its copy has the source's resolved text. So is a new view over an invalid table. A table's copy also replaces the views on it.

**Tried first.** Invalidating every streamed view was simpler, but left each new view unreadable until the next copy, which can be hours away.

**Test.** `TestStatementsWhoseTextIsNotEnough`.

<a id="substituted-engine-skips-cascades"></a>

# A substituted engine skipped cascades

Found by an independent model's test (`substituted_engine_skips_cascades.py`).

**Symptom.** The source turned `ENGINE=MyISAM` into InnoDB. The cluster then kept the children of its deleted rows.

**Cause.** [An earlier fix](bugs-stream.md#cascade-from-myisam-parent) runs no cascade from a parent outside InnoDB, and the catalog took its engine from the logged text.

**Fix.** The stream copies such a table again, which gives it the source's definition.

**Test.** The script, now in test/repro/regression.

**Cost.** One recopy of that table.

<a id="substituted-engine-still-skips-cascades"></a>

# A substituted engine still skipped cascades

Found by a tester of [the first fix](bugs-stream.md#substituted-engine-skips-cascades), on real processes.

**Symptom.** The cluster kept the children of rows that the source had deleted, and the cutover succeeded.

**Cause.** That fix asked the source for the engine only at CREATE TABLE. It missed `ALTER TABLE ... ENGINE`, a table that was renamed before the stream asked, and one that an earlier release had streamed.

**Fix.** ALTER TABLE asks too, unless its session had NO_ENGINE_SUBSTITUTION. At each connection and after each DDL statement, the stream also asks for the engine of every parent that the catalog has outside InnoDB, and has it copied again with its children if that is InnoDB.

**Test.** `TestParentWithSubstitutedEngineCascades`.

**Cost.** One query for each such parent after each DDL statement.

<a id="view-over-invalid-table"></a>

# A view over an invalid table kept wrong columns

Found by an independent model's test.

Its wildcard was expanded from a placeholder or an outdated definition. [Rebound names](bugs-stream.md#streamed-view-rebinds-names) has the cause and the fix.

**Test.** `test/repro/regression/view_over_invalid_table.py`.
