<a id="broken-view-stops-migration-at-recopy"></a>

# A broken view stopped a recopy

Found by a tester, on real processes.

Since [a table's copy replaces its views](bugs-stream.md#streamed-view-rebinds-names), an error of SHOW CREATE VIEW stopped the migration. Each view is now read alone. One that fails keeps its text, or is blocked if it has none.

**Test.** `test/repro/regression/broken_view_stops_migration_at_recopy.py`.

<a id="comparison-reads-myisam-table-without-lock"></a>

# The first comparison reported false differences in a MyISAM table

**Found by** an independent model's test of the fix of [bugs-load.md#dump-with-where-and-no-comments-loads](bugs-load.md#dump-with-where-and-no-comments-loads), which caused it.

**Symptom.** Every cutover was refused for a table with equal rows.

**Cause.** The binlog omits `default_storage_engine`, so the catalog said InnoDB, and the scan read a changing MyISAM table as if under its snapshot.

**Fix.** Before a difference of rows is recorded outside a freeze, the source is asked for the table's engine. For another one than InnoDB, the table is left to the freeze. That also covers the scan after DDL, and catalogs of earlier releases.

**Test.** `test/repro/regression/comparison_reads_myisam_table_without_lock.py`.

**Cost.** Such a table lengthens the freeze, like any other outside InnoDB.

<a id="comparison-survives-source-failover"></a>

# A cutover trusted the comparisons of a former source

Found by an independent model's tests (`comparison_survives_source_failover.py`, `failover_comparison_omits_other_objects.py`).

**Symptom.** After a failover to a replica with other rows, the cutover succeeded.

**Cause.** The record of a comparison did not name the server that it had read.

**Fix.** `resume` and `cutover` make every table pending if `server_uuid` has changed, which also covers a failover behind one address. Each later cutover also compares all definitions.

**Test.** `test/repro/regression/comparison_survives_source_failover.py`.

**Cost.** One comparison after each failover. Until it ends, `promote` needs `--accept-differences`.

**What failed.** Repeating the comparison of definitions blocked the cutover under continuous DDL. If DDL interrupts it four times in a row, the cutover now [compares them during the freeze](bugs-stream.md#ddl-after-failover-hides-missing-trigger). It still compares the definitions of the others, but no view or stored program.

<a id="copying-alter-truncates-load-from-mysql57"></a>

# A snapshot of MySQL 5.7 saw part of a rebuilt table

Found by an independent model's test.

A load whose snapshot started during `ADD INDEX, ALGORITHM=COPY` published 29,000 of 524,288 rows.

**Cause.** DDL that keeps all values left the snapshot in use, on the assumption that InnoDB answers 1412 after a rebuild. MySQL 5.7 does so only for snapshots older than the copy's creation, and commits the copy every 10,000 rows.

**Fix** (`source/rebuilt_tables.go`). On 5.7, a snapshot lists InnoDB's IDs of the intermediate tables that exist before it starts, and of all tables created while it starts. A read of a table that now has such an ID fails as after DDL.
Distrusting every logged ALTER was rejected: it would miss OPTIMIZE TABLE, which is logged after it has released its locks, and unlogged rebuilds, and in-place index DDL would restart copies.

**Tests.** `copying_alter_truncates_load_from_mysql57.py` and `recopy_from_mysql57_truncates_table.py` in `test/repro/regression`. **Cost.** Two scans of InnoDB's table list for each snapshot on 5.7.

<a id="created-memory-table-is-never-compared"></a>

# A MEMORY table that the stream created was never compared

**Found by** an independent model's test.

**Symptom.** After a restart of the source, the cutover succeeded with rows that the source no longer had.

**Cause.** Tables outside InnoDB were compared only after a copy or DDL.

**Fix.** Every table needs a first scan, which for these engines is part of the freeze.

**Siblings.** An aborted attempt left such tables marked as compared, so a later restart went unseen. The abort now resets that; no test covers it.

**Test.** `test/repro/regression/created_memory_table_is_never_compared.py`.

**Cost.** Such a table lengthens the freeze.

<a id="default-engine-memory-table-is-not-compared"></a>

# A cutover missed a MEMORY table that default_storage_engine had selected

**Found by** an independent model's test. The binlog omits that engine, so the catalog said InnoDB, and one equal scan counted for good.
`TestEachCutoverComparesTablesOutsideInnoDB` shows it. The fix is in [bugs-cutover.md#second-cutover-skips-memory-table](bugs-cutover.md#second-cutover-skips-memory-table).

<a id="dump-changes-index-of-equal-enum-labels"></a>

# A dump changed the index of an ENUM value

Found by a tester, on real processes.

Its text does not tell equal labels apart. `IsExactInDump` now has such a table read from the source.

**Test.** `test/repro/regression/dump_changes_index_of_equal_enum_labels.py`.

<a id="dump-misses-cascade-through-omitted-table"></a>

# A dump without a middle table missed a cascade

Found by an independent model's test.

Deleted rows survived the cutover. [Cascades through invalid tables](bugs-stream.md#cascade-through-invalid-tables) has the cause and the fix.

**Test.** `test/repro/regression/dump_misses_cascade_through_omitted_table.py`.

<a id="dump-of-all-databases-cannot-be-restored"></a>

# A dump of all databases could not be restored

Found by an independent model's test.

Its header sets the global `innodb_stats_auto_recalc`, and it has `CREATE DATABASE IF NOT EXISTS mysql`. Both were refused, and now do nothing.
The dump has no accounts, because the cluster keeps none in tables; a backup has them.

**Test.** `test/repro/regression/dump_of_all_databases_cannot_be_restored.py`, which fails on 443ddc7.

<a id="dump-stops-at-later-create-database"></a>

# CREATE DATABASE after a dump stopped the load

Found by an independent model's test.

The dump is loaded into the source's current databases, and the stream then repeated their creation. Until the load takes the source's definitions, it now skips database DDL that the cluster refuses.

**Test.** `test/repro/regression/dump_stops_at_later_create_database.py`.

<a id="dump-stops-at-trailing-comment"></a>

# A program that ended in a comment stopped the load of a dump

Found by a tester, on real processes.

**Cause.** mysqldump appends the delimiter, and for a trigger the end of its version comment, to the body's last line. The splitter skipped both as a comment, and reported a truncated dump.

**Fix.** A delimiter at the end of a comment counts if the next line is a DELIMITER command.

**Test.** `TestInProcess/DumpWithTrailingComments`. **Cost.** None.

<a id="dump-uses-later-database-collation"></a>

# A table that was created after a dump got a later collation

Found by a tester, on real processes.

**Symptom.** Its first row blocked it until a manual recopy.

**Cause.** A dump is loaded into databases with the source's present defaults, which earlier DDL from the stream inherits. The dump of one database does not have the earlier defaults.

**Fix.** Until the stream has caught up with a dump, a table that diverges is read from the source instead of being blocked. That also covers a change of a row that mydumper failed to read.

**Test.** `TestInProcess/DumpBeforeAChangeOfTheDatabase`. **Cost.** The copy of that table.

<a id="dump-with-ansi-quotes-is-refused"></a>

# A dump with `"a\"` was refused, and a hung dump was not reported

Both were found by testers.

**Cause and fix.** The splitter took a backslash between double quotes for an escape, also where `ANSI_QUOTES` makes that text a name. It now follows the mode, except in the rows of mydumper.
A read that a file system never answers left the status at `loading` with no cause. `waiting_for` now names the file after 5 s.

**Tests.** `TestANSIQuotedNameMayEndInBackslash`, `TestBlockedReadIsReported`. **Cost.** None.

<a id="dump-with-histogram-is-rejected"></a>

# A histogram stopped a dump

Found by an independent model's test.

mysqldump writes ANALYZE TABLE for it. The reader now ignores that statement.

**Test.** `test/repro/regression/dump_with_histogram_is_rejected.py`.

<a id="dump-with-non-ascii-byte-stops-load"></a>

# A non-ASCII byte in an ascii column stopped the load of a dump

Found by a tester. **Cause.** A new check of clients' values also applied to dumps, but MySQL 5.7 and 8.0.21 store such bytes.

**Fix.** That check was undone. **Test.** `TestASCIIColumnKeepsDumpedBytes`. **Cost.** None.

<a id="dump-with-where-and-no-comments-loads"></a>

# A filtered dump passed the cutover

**Found by** an independent model's test.

**Symptom.** A dump made with `--where` and `--skip-comments` loaded, and the cutover succeeded without the filtered rows.

**Cause.** Nothing in such a dump shows the filter. More generally, loaded and recopied rows counted as equal without a comparison, so any fault of a copy reached the cutover.

**Fix.** A table's check record now says whether a scan has found its rows equal since the copy. Until then the table is pending: the leader scans it in the background, and the cutover waits for that before its freeze. The scan saves its key ranges about once a second, under the table's revision, so a timeout or a new leader continues it. A `verify` of the source suspends the background scan and counts in its place. Records of earlier releases lack the mark, so their tables are scanned once.

**Siblings.** The rule also covers recopies, tables that the stream creates, and a drifted `--load-from` replica, whose `verify` does not count. It does not cover a divergence after the scan, or `promote`, whose source is gone.

**Rejected without a trial.** Scanning only when a cutover asks would detect more, but puts hours of work into the maintenance window. Repeating the scan before each cutover has the same cost.

**Test.** `test/repro/regression/dump_with_where_and_no_comments_loads.py`, `TestCutoverComparesLoadedAndRecopiedTables`, `TestComparisonKeepsItsProgressAcrossTimeoutAndFailover`.

**Cost.** Without `verify`, the source is scanned once more, under one snapshot and within `--max-rate`. A cutover directly after a large load fails at its timeout until the scan has ended. A table that is created or recopied during the freeze is scanned in it.

<a id="dumped-view-changes-meaning"></a>

# A dumped view changed its meaning

Found by an independent model's test (`dumped_view_changes_meaning.py`).

**Symptom.** Restored views read other tables or returned other values.

**Cause.** SHOW CREATE VIEW printed text that needs the creator's sql_mode and default database.

**Fix.** It rewrites quotes, backslashes and ||, and qualifies tables and functions. Aliases keep the column names, also those that a view generates for repeated items, which the first fix missed. This happens on output, so it covers existing views.

**Test.** `test/repro/regression/dumped_view_changes_meaning.py`.

**Cost.** None measured.

<a id="encrypted-table-still-stored-without-consent"></a>

# Encrypted tables were still stored without consent

Found by a tester, on real processes.

**Cause.** The stream ignored `ALTER TABLESPACE ... ENCRYPTION='Y'`. It also took a new table for unencrypted if the source had renamed it before the stream asked.

**Fix.** `stream/encryption.go` asks the source after such an ALTER TABLESPACE and after each rename, and has the encrypted tables blocked.

Its first version made the leader panic after a statement whose classification the stream had discarded; commit 8203e55 corrected that.

**Test.** `test/repro/regression/encrypted_table_still_stored_without_consent.py`.

**Cost.** One query for each rename.

A rename of encrypted tables during a load was suspected to lose rows. A test with swapped names, a cascade and inherited encryption, with and without `--store-unencrypted`, showed no difference.

<a id="encrypted-table-stored-without-consent"></a>

# An encrypted table was stored without consent

Found by an independent model's test.

The only check ran at the start, and was case-sensitive. The migration's record now keeps `--store-unencrypted`. Without it, the stream invalidates a table that DDL or the source's dictionary shows as encrypted before it stores a row, and the copy blocks it.

**Test.** `test/repro/regression/encrypted_table_stored_without_consent.py`.

<a id="idempotent-replica-is-accepted"></a>

# A replica that skips errors was accepted

Found by a tester, on real processes.

`ListSkipRules` did not read replica_exec_mode. It now does, for `--load-from`, a replaced source and the reverse stream.

**Test.** `test/repro/regression/idempotent_replica_is_accepted.py`.

<a id="index-ddl-restarts-copy-before-8-0-30"></a>

# Index DDL ended snapshots before MySQL 8.0.30

Found by a tester, on real processes.

The queries that [guard against truncated scans](bugs-load.md#mysql57-load-loses-rows) select no column, so MySQL chose a secondary index, and InnoDB refuses one that is newer than the snapshot. They, and whole-table scans, now exclude those indexes.

**Test.** `test/repro/regression/index_ddl_restarts_copy_before_8_0_30.py`.

<a id="index-ddl-restarts-keyless-load"></a>

# Index DDL kept restarting a keyless table with JSON

Found by an independent model's test.

Such a table kept no prefix, because its first scan may omit rows. The prefix's proof of exactness does not depend on the order, so it now keeps one; if rows were omitted, the overlap check restarts it as before.

**Test.** `test/repro/regression/index_ddl_restarts_keyless_load.py`.

<a id="keyless-comparison-keeps-no-progress"></a>

# The comparison of a table without a key keeps no progress

**Found by** an independent model's test of the fix of [bugs-load.md#dump-with-where-and-no-comments-loads](bugs-load.md#dump-with-where-and-no-comments-loads).

**Symptom.** While index DDL on such a table, or leader changes, recur faster than one scan of it, no cutover can begin.

**Cause.** The table is one query and one multiset, which starts over after any interruption. `verify` always had that limit, but a cutover did not need it.

**Fix.** Both sides hold the rows in nearly the order of their insertion. Every 1,024 rows the comparison checks whether the sums of their hashes are equal, and then saves the cluster's key.
The next snapshot counts the cluster's rows up to that key, and the source skips as many. If the remainders differ, the whole table is compared, so a changed order reports no false difference.

**Rejected.** Classes of row hashes would cost the source a whole scan each.

**Limits.** The source's skip must fit between two interruptions, as in the load. A table with partitions, or one that is hashed for a slow link, still starts over (`test/repro/open/progress/partitioned_keyless_comparison_starts_over.py`). With partitions, an insert shifts the skipped rows, and duplicates could then hide a difference.

**Test.** `TestComparisonOfATableWithoutAKeyResumes`.

**Cost.** A field in the saved progress, which earlier releases ignore.

<a id="keyless-table-is-numbered-in-another-order"></a>

# Keyless rows were numbered in commit order

Found by an independent model's test.

InnoDB numbers them in the order of insertion, so ids were swapped. [DDL on temporary tables](bugs-writes.md#temporary-table-ddl-hits-base-table) has the cause and the fix.

**Test.** `TestStatementsWhoseTextIsNotEnough`.

<a id="large-partial-dump-is-served"></a>

# A large table that mydumper read only partly was served

Found by a developer, as a gap in the count that follows a mydumper load.

**Cause.** The source's `COUNT(*)` had 10 s, and a table whose count timed out, was killed or met DDL was accepted. So was one outside InnoDB.

**Fix.** A table is counted in key ranges of 100,000 rows or 64 MiB, whose progress survives snapshots and leaders. One without an ordered key is counted whole without a timeout, and read from the source if DDL interrupts that.
The preflight refuses a dump of a table outside InnoDB, so such a table arises only from later DDL. It is discarded, and the load stops with the same remedy.

**Test.** `TestInProcess/PartialMydumperTables`.

**Cost.** One connection scans each table's primary index on the source before the load is published.

<a id="library-is-omitted-silently"></a>

# A library of MySQL 9 was omitted without notice

Found by an independent model's test on 9.6. Nothing listed these objects. The checks before a start and a cutover now report each as an omission.

It was checked on 9.6 with a script, and has no test in the repository, because CI installs no MySQL 9.

<a id="load-keeps-existing-programs"></a>

# The load kept the cluster's old programs

Found by a tester, on real processes.

It skipped each view and routine whose name existed. It now replaces them.

**Test.** `test/repro/regression/load_keeps_existing_programs.py`.

<a id="load-read-blocks-source"></a>

# A long read blocked the source behind DDL on another table

Found by an independent model's test.

A read yielded only to statements that name its table. It now also yields to any flush, to DDL on its database or on a table that a foreign key relates to it, and to any exclusive request for its table that the Performance Schema shows. A backup therefore restarts a copy that needs a single snapshot.

**Test.** `test/repro/regression/load_read_blocks_source.py`.

<a id="load-stops-at-invalid-date-in-key"></a>

# An invalid date in a key stopped the load

Found by an independent model's test.

The source refused it as the bound of a range. The readers now have ALLOW_INVALID_DATES.

**Test.** `test/repro/regression/load_stops_at_invalid_date_in_key.py`.

**A side effect,** found by an independent model's test: MySQL keeps that mode for `STR_TO_DATE` in each table that a reader opens, so the source's application then got `2020-02-30` instead of NULL. Definitions, and tables with any generated column (`load_changes_virtual_date_column.py` showed the same for `CAST`) and no stored date in their key, are now read without that mode, the tables only if the global mode lacks it too (`TestLoadLeavesNoInvalidDateModeInTheSourcesTableCache` in test/migration). As with `mysqldump`, that mode still allows zero dates there.

**A regression of that,** found by an independent model's test: if only the application's sessions had the mode, an indexed `DATE(input)` of a stored invalid date loaded as zero. Only such a session can have stored that input, so the table is read with the mode again unless it also converts text to a date (`source/sql_mode.go`, `TestLoadKeepsVirtualDateOfAStoredInvalidDate`).

**Superseded.** No choice of a mode was right for every table. The readers now have [the global mode](source-table-cache.md), and virtual values [come from the index](indexed-virtual-values.md).

<a id="migration-mode-stays-in-table-cache"></a>

# The migration's sql_mode stayed in the source's table cache

Suspected by an independent model, and reproduced on MySQL 8.4; 5.7.20 and 8.0.21 are not affected. Under a global `NO_UNSIGNED_SUBTRACTION`, the application's inserts got error 1690 in a generated column. Under a non-strict `NO_ZERO_DATE`, `STR_TO_DATE` stored zero instead of NULL.

**Cause.** MySQL resolves a table's expressions in the mode of the session that opens it, even for `SHOW CREATE TABLE`. The migration's mode was empty.

**Fix.** Its sessions take those members from the global mode (`source/sql_mode.go`).

**Rejected.** Taking the zero-date modes of a strict global mode. A strict session gets an error with either cache, and a permissive one would store NULL.

**Limits.** A table with a stored date in its key is read with `ALLOW_INVALID_DATES`, which its bounds need. Under a strict global mode, `INSERT IGNORE` can meet the permissive cache. No single mode suits an application whose sessions differ; see [the replica's case](bugs-cutover.md#rounded-invalid-date-stops-old-source).

**Test.** `TestMigrationLeavesTheGlobalModeInTheSourcesTableCache`. **Cost.** None.

<a id="mydumper-backslashes-are-unescaped"></a>

# A mydumper directory lost its backslashes

Found by a tester, on real processes.

mydumper 0.10 escapes under the source's sql_mode and does not record it. The preflight now refuses a directory if that mode has NO_BACKSLASH_ESCAPES.

**Test.** `test/repro/regression/mydumper_directory.py`.

<a id="mydumper-default-timestamp-stops-load"></a>

# An omitted column stopped a dump

Found by a tester, on real processes.

mydumper 0.10 omits a column with DEFAULT CURRENT_TIMESTAMP. Such a table is now read from the source.

**Test.** `test/repro/regression/mydumper_directory.py`.

<a id="mydumper-definitions-stop-load"></a>

# A dot in a name, or ANSI_QUOTES, stopped a dump

Found by a tester, on real processes.

File names were split at the first dot, and definitions were parsed without ANSI_QUOTES. The names of databases now come from the files that create them, and definitions are parsed with that mode.

**Test.** `test/repro/regression/mydumper_directory.py`.

<a id="mydumper-interrupted-table-is-loaded"></a>

# A table that mydumper read partly was loaded as complete

Found by a tester, on real processes.

mydumper 0.10 ends the file and writes its final line although its SELECT failed, so nothing in the directory shows the loss. Comparing the last key would miss it once the stream has added later rows.

**Fix.** Once the stream has brought the dump to a snapshot's set, and before anything is readable, `load/dump_count.go` counts the rows of each table of a mydumper directory on both sides. A table with another count is read from the source. That also covers a lost file.

The first version retried forever after a timeout, which MySQL 8 reports for COUNT(*) as error 1317 instead of 3024.

**Remaining.** The source's count is limited to 10 s, because the stream stands still meanwhile. A larger table, or one outside InnoDB, is served incompletely until the comparison that the cutover requires has found it.

**Test.** `TestInProcess/Mydumper`.

**Cost.** Up to 10 s of scanning on the source for each table.

<a id="myisam-load-recomputes-stored-column"></a>

# The copy of a MyISAM table computed stored columns again

Found by a tester, together with `myisam_check_constraint_stops_load.py`.

**Cause.** The locked copy was a temporary table `LIKE` the original. It computed stored columns in its own time zone, which verification, reading the same copy, could not see. MySQL also refuses to rename such a table if it has an unnamed `CHECK` constraint.

**Fix.** The temporary table's stored columns become ordinary ones, and its `CHECK` constraints are dropped. A column keeps its SRID: a tester found that MySQL otherwise refuses the change under a spatial index.
The session also raises its `max_heap_table_size`, because a lowered global one stopped the copy of a MEMORY table.

**Test.** `TestSmallTablesOutsideInnoDBAreCopiedUnderWrites`. **Cost.** Up to two more statements for each table under the lock.

<a id="mysql57-id-swap-exhausts-counter"></a>

# A swap of two ids on MySQL 5.7 exhausted the cluster's counter

Found by a tester of [the fix for promotion](bugs-cutover.md#promote-reissues-auto-increment), which caused it.

**Cause and fix.** The stream advanced the counter for each updated row, which InnoDB does only since MySQL 8. It now follows the source's version.

**Later fix.** If the temporary id is committed, the stored row still advances the counter. Without that, a promotion could reissue a stored id. The cutover now gives the table a new counter if the old one is in the last eighth of its column's range, and over twice as high as both the source's counter and the largest stored id (`test/repro/regression/mysql57_id_swap_exhausts_counter.py`). A smaller excess only skips ids. A promotion still keeps the high counter. So does a cutover from a source that has [restarted](check-of-counters-and-coordinates.md) during the migration.

**Test.** `TestMySQL57IDSwapKeepsCounter`. **Cost.** None.

<a id="mysql57-json-control-character-stops-load"></a>

# U+001F stopped a load from MySQL 5.7

Found by an independent model's test.

That version prints it, and the line breaks of base64, unescaped. The decoder now escapes both.

**Test.** `TestLargeDocumentsKeepTheirTypes`.

<a id="mysql57-keyless-json-load-is-quadratic"></a>

# Strings with many commas made a keyless load from MySQL 5.7 quadratic

Found by a tester of [the fix for large documents](bugs-load.md#mysql57-keyless-json-stops-load), which caused it.

**Cause.** The estimate of a document's values counts the commas in its strings too. With a limit of 1,024, ordinary 2 KB rows were each read again by their offset.

**Fix.** The estimate applies only beyond 1 MiB, and so to at most 256 rows. Below that, the exact count decides.

**Test.** `TestLargeDocumentsWithoutKeyKeepTheirTypes`. **Cost.** Documents of up to 4,096 values are as slow as before both fixes.

<a id="mysql57-keyless-json-stops-load"></a>

# A large document in a table without a key stopped a load from MySQL 5.7

Found by a developer, as a gap in [the fix for tables with a key](bugs-clients.md#json-read-ignores-kill).

**Cause.** That fix selects a row by its key to read the types of a large document. Other tables kept the query that lists all types at once: on 5.7 it is limited to 4,096 values, and on 8 it ignored KILL for 6 s on two million values.

**Fix.** The scan notes the offsets of such rows, and then selects each with `LIMIT 1 OFFSET n`, which is stable within a snapshot. Verification reads these rows instead of hashing them.

**What failed.** A query that notices KILL: JSON_TABLE and every wildcard extraction, even of one level, ran on past MAX_EXECUTION_TIME.

**Cost and limit.** Each of those queries skips all earlier rows. So the method starts at 1 MiB and 250,000 values in tables up to 256 MiB, and wherever 5.7 cannot list the types. 
On MySQL 8, each query joins the document with a `JSON_TABLE` of up to 4 MiB of paths, at 2.7 µs a path. That needs a fiftieth of the queries, and notices KILL between rows.
The limit is 16 GiB there, for the table and for the rows before its large documents added up. Beyond it, the query that delays DDL for about 3 s per million values remains.

**Test.** `TestLargeDocumentsWithoutKeyKeepTheirTypes`.

`test/repro/regression/large_keyless_json_delays_ddl.py` has a table with statistics of over 256 MiB.

<a id="mysql57-large-json-stops-load"></a>

# A 10 KB document stopped a load from MySQL 5.7

Found by an independent model's test.

[The query that ignored KILL](bugs-clients.md#json-read-ignores-kill) has the cause and the fix. A sibling: keyless tables over 1 MB asked MySQL 5.7.20 for JSON_STORAGE_SIZE, which it lacks.

**Test.** `TestLargeDocumentsKeepTheirTypes`.

<a id="mysql57-load-loses-rows"></a>

# A load from MySQL 5.7.20 lost key ranges

Found by an independent model's test.

Beside inserts ahead of the scan, a fifth of the rows were missing, and the cutover succeeded.

**Cause.** The scan took a result shorter than its LIMIT as the end of its key range. InnoDB sets `prebuilt->m_end_range` when its prefetch has skipped 100 invisible rows and passed the end of an
index range. If the server stops before it has drained the prefetch cache, the flag stays, and the next range on that table handle ends after its first fetch (MySQL bug 33384537). On 5.7.20 the flag
also outlives the statement, and handles pass between sessions, so the application's queries can set it for the load, and the load's for the application.

**Fix** (`scan/truncation.go`), for every MySQL before 8.0.30. That limit comes from the bug's number, with a margin; the first fixed release was not confirmed.

- A key range with composite bounds is read as its single index ranges, one query each. Only the tail of a result can then be missing, and only after at most 9 rows.
- Such a result, and any from a partitioned table, is checked with a subquery that runs twice on one handle; the first run clears the flag. The read continues with OFFSET, or the round is repeated.
- Each read is followed by one of two rows, which clears what it may have left for the application.

**Siblings.** Whole-table scans, also resumed ones, get the same check. A truncated digest only fails to match, and the rows are then read. Lookups and split bounds need only a first row, which is always right.

**Rejected.** Omitting upper bounds cannot express a composite lower bound. HANDLER has its own handle, but selects no expressions. Repeating a query proves nothing, since another session may set the flag in between.

**Test.** `test/repro/regression/mysql57_load_loses_rows.py`. **Cost.** On those versions, a few round trips for each range query, and a second scan of partitioned tables that sends no rows.

<a id="mysql57-partitioned-myisam-stops-load"></a>

# A partitioned MyISAM table stopped the load

Found by a tester, on real processes.

Its temporary copy cannot have partitions. The preflight now refuses it, like a large one.

**Test.** `test/repro/regression/mysql57_partitioned_myisam_stops_load.py`.

<a id="mysql57-partly-failed-statement"></a>

# A partly failed DROP on MySQL 5.7 forced a new load

Found by a review of the code.

That version logs such a statement with its error number, at which the reader stopped. The stream now copies the named tables again, and leaves accounts to the cutover.

**Test.** `TestMySQL57StatementsThatFailPartly`.

<a id="mysql57-random-seeds-failed-verification"></a>

# Two random migrations from MySQL 5.7 once failed verification

Reported by a developer, without the seeds or the output. About 100 new seeds of `TestMySQL57DifferentialMigration` did not repeat it.

**Likely cause.** MySQL 5.7.20 corrupts a row to which one DELETE cascades through a CASCADE and then a SET NULL: the row returns in the table, but not in all of its indexes. The test's workload alone, without a cluster, left a table that fails CHECK TABLE for 3 of 60 seeds. Seed 1, which CI runs, stayed intact for 40,000 transactions. MySQL 8.0.21 deletes the row.

**No change.** The cluster deletes that row too, and `migrate verify` reports it. The preflight already refuses cascades on that version unless the operator passes `--exclude defect:lost-cascades`.

<a id="mysql57-temporary-table-reports-lost-write"></a>

# A temporary table on MySQL 5.7 is reported as a lost write

Found by an independent model's test. After a cutover, `DROP TEMPORARY TABLE` on the old source showed as "Written only on the source".

**Cause.** MySQL 5.7.20 logs it with a GTID despite `super_read_only`. Only the text logged at a disconnect was recognized.

**Fix.** `Statement.IsTemporaryTableDrop` recognizes both texts, at no cost. The siblings are in the [load](bugs-load.md#mysql57-temporary-tables-block-load) and the [cutover](bugs-cutover.md#mysql57-temporary-tables-block-cutover).

**Test.** `test/repro/regression/mysql57_temporary_table_reports_lost_write.py`.

<a id="mysql57-temporary-tables-block-load"></a>

# Temporary tables on MySQL 5.7 block the load

Found by an independent model's test. A load of 1,000 tables never began while the application dropped 20 temporary tables a second.

**Cause.** The snapshot's watcher counted each logged `DROP TEMPORARY TABLE` as DDL, which invalidated every read of the schema.

**Fix.** The watcher ignores that statement, at no cost. Recopies and comparisons use the same watcher.

**Test.** `test/repro/regression/mysql57_temporary_tables_block_load.py`.

<a id="mysql57-text-to-blob-changes-rows"></a>

# A streamed change from TEXT to BLOB stored other values than MySQL 5.7

Found by an independent model's test.

Stored generated columns kept their old values, and a new `AUTO_INCREMENT` column got other ids. The comparison caught it.

**Cause.** 2c183597 predicted an in-place change for every version, but 5.7 copies the table.

**Fix.** `requiresCopy` applies that rule only from MySQL 8 on, at no cost. The tester compared 56 such statements on each of three versions.

**Test.** `test/repro/regression/mysql57_text_to_blob_changes_rows.py`.

<a id="plain-cascades-recopy-child-forever"></a>

# Plain cascades had a child copied again without end

Found by a tester of [the fix for the order of cascades](bugs-stream.md#cascade-order-of-secondary-keys), which caused it.

**Cause.** The query for the index order did not encode the table's name as InnoDB does, so the order in a database such as `order-db` was never known. A conflict between ON UPDATE actions also counted for deletes.

**Fix.** The query matches the encoded name, and deletes and updates have separate conflicts.

**Test.** `TestCascadesThroughTwoSecondaryKeys`. **Cost.** None.

<a id="recopy-from-mysql57-truncates-table"></a>

# A recopy from MySQL 5.7 truncated a table

Found by an independent model's test.

During a copying ALTER, `verify` reported a false difference, and `recopy` replaced the table with a part of it. [The same bug of the load](bugs-load.md#copying-alter-truncates-load-from-mysql57) has the cause, the fix and the tests.

<a id="resume-accepts-unrelated-server"></a>

# A migration resumed from an unrelated server

**Found by** an independent model's test.

**Symptom.** The cutover succeeded with rows of two servers.

**Cause.** Every server contains an empty position.

**Fix.** The record has the source's UUID. At an empty position, the new server must have that UUID or a transaction of it; with an earlier release's record, the same address.

**Test.** `test/repro/regression/resume_accepts_unrelated_server.py`.

**Cost.** None.

<a id="resume-account-drops-table"></a>

# A recopy dropped a table that its account could not see

Found by a tester, on real processes.

It took the hidden table for a dropped one. The privileges are now checked before the definitions are read, and the table is blocked instead. [The same cause](bugs-load.md#resume-account-drops-triggers-and-events) dropped triggers.

**Test.** `TestRecopyDoesNotDropATableThatTheAccountCannotSee`.

<a id="resume-account-drops-triggers-and-events"></a>

# A weaker account dropped triggers and events

Found by a tester, on real processes.

MySQL hides them from it, and the cluster took the visible ones for all. `resume --source`, each recopy and the cutover now repeat the privilege check.

**Test.** `test/repro/regression/resume_account_drops_triggers_and_events.py`.

<a id="silent-source-blocks-load"></a>

# A source that hung during a load blocked `pause` and `resume --source`

Found by an independent model's test, which stopped the source's process.

**Cause.** Queries on a snapshot's shared connection ignore their callers' contexts and had no timeout. The readers waited for that connection.

**Fix.** The connection closes when the snapshot's binlog stream is cancelled or has timed out.

**Test.** `test/repro/regression/silent_source_blocks_load.py`. **Cost.** None.

<a id="single-snapshot-outlasts-retention"></a>

# One table's copy cost the stream its position

Found by an independent model's test.

A table that needs a single snapshot was one round, and the stream waits at a round's snapshot.

**Fix.** A round now ends after half of the retention. A job that has then kept none of its work starts over beside the stream (`load/spooled_copy.go`). The stream treats its tables as not copied, and appends their rows events, and the cascades
that enter them, to a file on the leader (`stream/spool.go`). After the read, the file is applied in slices that alternate with the stream, and only then are the tables marked as copied. A new leader loses the file together with the snapshot, and the position is replicated as always. No stored format changed.

**Rejected.** Refusing the command rests on an estimate, and leaves no way to copy the table. A second binlog reader for the table cannot resolve a cascade through a middle table, whose rows have moved on by then.

**Cost.** The first half retention of work is repeated, after a leader change too. Other tables wait for such a copy, DDL on its table restarts it, and the file is bounded only by the disk.

**Test.** `test/repro/regression/single_snapshot_outlasts_retention.py`.

<a id="skipped-client-handshake-not-migrated"></a>

# A source's skip-character-set-client-handshake was lost

Found by an independent model's test.

Clients that ask for latin1 and send UTF-8 worked on such a source. After the cutover, their text was stored doubly encoded. No variable of MySQL shows the option, so the migration did not see it.

Source connections now ask for a collation that is no server's default, and note what they got. The result becomes `transload_character_set_client_handshake`,
which logins and `COM_CHANGE_USER` obey. A second connection as a probe was rejected, because it could hit a connection limit during the freeze.

**Cost.** Nodes of 443ddc7 ignore the variable. Sessions do not carry it, so those nodes still accept forwarded statements.

**Test.** `test/repro/regression/skipped_client_handshake_not_migrated.py`, which fails on 443ddc7.

<a id="snapshot-restarts-after-source-restart"></a>

# A restart of the source discarded a staged snapshot

Found by an independent model's test.

Three refused connections used up the failures of a source whose last report was still recent. A failure now counts only if the source reports after it.

**Test.** `test/repro/regression/snapshot_restarts_after_source_restart.py`.

<a id="snapshot-waits-for-full-source"></a>

# A snapshot was awaited from a full disk

Found by an independent model's test.

The source blocked in its checkpoint and kept reporting. A nearly full source is now the last choice, and one that is exhausted is abandoned after 5 s without progress.

**Test.** `test/repro/full_disk/snapshot_waits_for_full_source.py`.

<a id="start-ignores-new-dump-path"></a>

# A repeated start ignored its dump

Found by a tester, on real processes.

A start that resumes did not record `--dump`. It now does.

**Test.** `test/repro/regression/start_ignores_new_dump_path.py`.

<a id="time-column-compared-with-datetime-parameter"></a>

# A DATETIME parameter beside a TIME kept its date

Found by an independent model's test.

JavaScript has no time type, so mysql2 sends a time of day as a DATETIME. MySQL converts it to the placeholder's type TIME. `ParameterContexts.Convert` converted only strings, so `opens = ?` missed the value that was just stored.

**Fix.** A DATETIME beside a TIME is converted too, in comparisons and branches. In `IF`, `IFNULL` and `CASE`, MySQL 8.4 returned 34:20:30 for 1970-01-01 10:20:30, and Transload returns 10:20:30. `NULLIF` still compares the date.

**Cost.** None. **Test.** `test/clients/testdata/node/check.js`.

<a id="unguarded-read-blocks-source"></a>

# Long reads ran without a guard

Found by an independent model's test.

The readers used up the account's connections. A snapshot now opens at most half of what the limit leaves, so each reader has room for its guard. Other clients can still exhaust max_connections.

**Test.** `test/repro/regression/unguarded_read_blocks_source.py`.

<a id="unreported-waits-of-load-and-stream"></a>

# A load or stream could wait without a report

Found by a developer, by listing every wait in the load and the stream.

**Symptom.** Behind `LOCK TABLES ... WRITE` on the source, a copy stood still for as long as the lock lasted, and the status named no cause.

**Cause.** A query on the source has no timeout.

**Fix.** It still has none, since a repetition would wait for the same lock. `waiting_for` in the status names the session and the query, without literals, once the server has sent nothing for 5 s.

**Test.** `TestStatusNamesAQueryThatWaitsForALock`. **Cost.** None.

The other rows of the list are from reading the code.

| Wait for | Ends | Status |
|---|---|---|
| A connection and its handshake | After 10 s; it is repeated | `retry_error` |
| The reply to a query | When TCP keepalive fails, otherwise not | `waiting_for` |
| The next binlog event or heartbeat | After 30 s; the stream reconnects | `retry_error` |
| A GTID that was added to `gtid_purged` | Checked every 2 s | `failure` |
| The source's `gtid_executed` to contain the position | After 3 s | `failure` |
| A snapshot's position, and its locks | Within seconds; after 10 minutes of attempts the load stops | `retry_error`, `failure` |
| A prepared XA transaction, before the first snapshot | The attempt is repeated until it ends | `retry_error` |
| A pause in recurring DDL | After 10 minutes | `retry_error`, `failure` |
| The DDL watcher to reach a read's set | With its binlog connection, or when that set is purged | `retry_error` |
| A permit of the health throttle | Two reads are always allowed; a baseline suspends them for seconds | The load's rate |
| `--max-rate` | By the operator's rate | The load's rate |
| A streamed index build or rewrite | After half the retention, at most 6 hours; the table is copied again | The lag |
| A round of the load, during which the stream stands still | After half the retention | `retry_error` |
| The source's row count after a mydumper directory | After 10 s | `waiting_for` |
| Memory, a connection or a queue between stages | When the next stage continues, which waits only for other rows of this table | Those rows |
| A commit, or the replication of a file | With the leader's term, which ends without a quorum | The cluster has no leader |
| Compaction | [When it has run](bugs-consensus.md#bulk-write-waits-for-compaction-forever) | The lag |
| A read of the dump's file | Not, if its file system hangs | Nothing |

<a id="verify-compares-programs-by-name"></a>

# `verify` compared views and stored programs only by name

Found by an independent model's list of promises.

**Symptom.** After a body was changed with `sql_log_bin = 0`, `verify` reported equality.

**Fix.** Programs are compared by their tokens. For a view whose text is not the source's own, the source prepares both queries, and its optimizer trace gives their resolved texts without executing them. They differ if their sets of columns, functions, operators and values do. Any other mismatch is printed, and blocks nothing.

**What failed.** Comparing all tokens of the traces gave 4 false differences among 49 views: parentheses of joins, the wildcard in `EXISTS`, a collation in `JSON_TABLE`, and `ANSI_QUOTES`. The final rules gave none among 70 views on MySQL 8.4, and 3 inconclusive results. `EXPLAIN` was rejected because it may execute parts of a query.

**Test.** `TestVerifyComparesViewsAndStoredPrograms`.

**Later.** Before the cutover, the same tokens in another order are a difference too, and so are another result type, `sql_mode` or interval. For all views, that rule gave about 25 false differences among 1,000 generated ones on each of three versions. All had `USING`, or on MySQL 5.7 `RIGHT JOIN`, so those joins and `NATURAL` stay inconclusive: `test/repro/open/answers/verify_accepts_rearranged_view.py`. 47 result types and 11 schedules gave no false difference.

**Cost.** Three queries for each object, and twelve more for a streamed view.

<a id="verify-ignores-partition-function"></a>

# `verify` ignored the partitioning function

**Found by** an independent model's test.

**Symptom.** It accepted a table with another function and number of partitions.

**Cause.** Only the method and the names of partitions with bounds were compared.

**Fix.** It also compares the function, the columns, the counts, other names than the defaults, and subpartitioning.

**Test.** `test/repro/regression/verify_ignores_partition_function.py`.

**Cost.** None.

<a id="verify-misses-replaced-enum-label"></a>

# A streamed ENUM label became a question mark

Found by an independent model's test.

CREATE TABLE ... SELECT logs a character beyond U+FFFF as `?`. The table is now copied again, and blocked if a row shows the true label. [DDL on temporary tables](bugs-writes.md#temporary-table-ddl-hits-base-table) has the cause and the fix.

**Test.** `test/repro/regression/verify_misses_replaced_enum_label.py`.

<a id="verify-read-blocks-source"></a>

# A read of verify blocked the source

Found by an independent model's test (`verify_read_blocks_source.py`).

**Symptom.** The source's application waited behind a long read of `migrate verify`.

**Cause.** That of [the load's reads](bugs-load.md#load-read-blocks-source), whose code it shares.

**Fix.** The same. The script passes with it.

**Test.** That of the load's reads.

**Cost.** None measured; no format changes.

<a id="view-with-writing-function-stops-load"></a>

# A view with a writing function stopped the load

Found by a tester, on real processes.

SHOW CREATE VIEW fails for it in a read-only transaction. Such a definition is now read on the connection outside the snapshot.

**Test.** `test/repro/regression/view_with_writing_function_stops_load.py`.
