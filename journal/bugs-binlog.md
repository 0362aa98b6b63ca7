<a id="binlog-database-ddl-has-wrong-default-database"></a>

# Database DDL was logged under the default database

Found by an independent model's test (`binlog_database_ddl_has_wrong_default_database.py`).

**Symptom.** A filtered replica dropped a database that its filter excludes.

**Cause.** The event had the session's database.

**Fix.** It has the target, with the flag that suppresses USE. ALTER DATABASE without a name is logged with it.

**Test.** `test/repro/regression/binlog_database_ddl_has_wrong_default_database.py`.

**Cost.** [Entry version 8](entry-version-8.md).

<a id="binlog-end-position-is-mid-event"></a>

# A restored file's last position was invalid on other nodes

Found by an independent model's test (`binlog_end_position_is_mid_event.py`).

**Symptom.** Resuming there gave 1236.

**Cause.** The backfill appended a Rotate event where its peers have a transaction.

**Fix.** The copy is an exact prefix, and a dump moves on with an artificial Rotate event.

**Test.** `test/repro/regression/binlog_end_position_is_mid_event.py`.

**Cost.** None measured.

<a id="gtid-dump-with-padded-file-name-refused"></a>

# A dump request with a padded file name was refused

Found by an independent model's test (`gtid_dump_with_padded_file_name_refused.py`).

**Symptom.** python-mysql-replication got 1236.

**Cause.** MySQL reads the name as a C string.

**Fix.** So does the cluster, in both commands.

**Test.** `test/repro/regression/gtid_dump_with_padded_file_name_refused.py`.

**Cost.** None measured.

<a id="gtid-replica-passes-discard"></a>

# A GTID replica passed `abort --discard` without an error

Found by a model's review, and reproduced with a MySQL 8.4 replica.

**Symptom.** A replica of the cluster was stopped before a rollback, `abort --discard`, a new load and a second cutover. It then resumed without error 1236, and lacked what only the second load had copied.

**Cause.** The binlog has neither the discard nor the loaded rows, and an idle source adds no GTID that the replica could lack. Every GTID reader passed the discard's [gap marker](bugs-recovery.md#replay-skips-second-load), because the old source must.

**Fix.** The discard stores the upstream set under its marker's number, in the kind of record that a rollback writes. A GTID reader gets 1236 at that marker, except the old source's account, a reader with a later transaction of the source (whose rows are therefore the source's), and one with no transaction of the source. The error names the marker's time, so a replay still reaches every earlier target.

**Rejected.** Stopping every reader at every marker: a replica of the source that moves to the cluster after an ordinary second cutover would be refused.

**Siblings.** `migrate recopy` after a rollback replaced rows without a GTID too, and now logs such a marker. A recopy that the stream starts has a GTID of the source. Excluding a table drops the cluster's copy; a replica keeps a table that nothing writes.

**Before the first cutover** no marker was logged at first, so a copy of the cluster passed if the source stayed idle. Two designs were rejected, because each makes
`gtid_executed` differ from the source's while the cluster follows, and scripts compare the two: a GTID for each load, and a marker at the first recopy.
Instead a record keeps the executed set of that moment. A reader with nothing newer stops at the cluster's first own GTID, whether that is a marker or a client's write.
If neither side has logged anything by the cutover, the cutover logs the marker, so that later copies can be told apart. If the source has, older copies lack purged transactions, and the record is deleted.
A replica that stays connected gets the error only with that first GTID. A member of release `637b8e9` ignores the record.

**Cost.** If the source logs nothing between the marker and the cutover, a replica of that source is refused until it has received the marker through the source, or has it in `gtid_purged`. One GTID and one record for each such command.

**Tests.** `test/repro/regression/gtid_replica_passes_discard.py`, `gtid_replica_passes_recopy.py` and `gtid_replica_from_before_cutover_passes_discard.py`.

<a id="large-binlog-corruption-is-never-repaired"></a>

# A long corrupt range of the binlog was never repaired

Found by an independent model's test.

`readPatch` gave up after 16 MiB. It now reads on to the end of the range, to check that both files agree there, and writes 16 MiB at a time. Each step reads the rest of the range from the peer again.

**Test.** `test/repro/regression/large_binlog_corruption_is_never_repaired.py`.

<a id="member-replacement-loses-binlog"></a>

# Replacing the members lost the binlog

Found by an independent model's test (`member_replacement_loses_binlog.py`).

**Symptom.** After every member was replaced, no node had the retained commits, so a point-in-time recovery was refused.

**Cause.** A member that joins by snapshot copies the earlier files in the background, and a removal did not wait for that.

**Fix.** A removal asks each reachable member for its first GTID, which also starts that copy, and waits while only the leaving member has files that another would keep. A stopped member is removed at once.

**Limits.** One remaining copy suffices. Nothing waits while a member runs an earlier release.

**Test.** `test/repro/regression/member_replacement_loses_binlog.py`.

**Cost.** A removal can wait 15 s, and must then be repeated.

<a id="position-beyond-4-gib"></a>

# The end of the binlog could lie beyond 4 GiB

Found by an independent model's test (`position_beyond_4_gib.py`).

**Symptom.** A replica could not start at the reported position.

**Cause.** A full file ended only before the next transaction.

**Fix.** It ends at once, with the same bytes.

**Test.** `TestFullFileEndsBeforeTheNextTransaction`.

**Cost.** None measured.

<a id="position-dump-with-terminated-name-refused"></a>

# A terminated file name was refused

Found by an independent model's test (`position_dump_with_terminated_name_refused.py`).

**Symptom.** ZongJi got 1236.

**Cause.** The terminator was part of the name.

**Fix.** See [padded names](bugs-binlog.md#gtid-dump-with-padded-file-name-refused).

**Test.** `test/repro/regression/position_dump_with_terminated_name_refused.py`.

**Cost.** None measured.

<a id="position-replica-skips-after-recover"></a>

# A position replica skipped transactions after `recover`

Found by an independent model's test (`position_replica_skips_after_recover.py`).

**Symptom.** A replica that follows by file and position continued without an error, if its old position was also a transaction boundary in the new binlog.

**Cause.** A file is named after its first GTID number, and a new server UUID starts the numbers over.

**Fix.** An identity that replaces another gets a UUID of version 7, and the files of such a UUID have its last group in their names. The state, the manifest and the requests between nodes already carry the UUID, so no format changes.

**Rejected.** An offset for the numbers cannot exclude a match, because a restored cluster does not know how far the original got.

**Siblings.** `restore` takes the same path. A position beyond 4 GiB of a file arrives truncated to 32 bits, and could select an earlier event; the server now examines each candidate, and continues only if exactly one is an event boundary. That is tested on a sparse file, not with a real replica.

**Tests.** `test/repro/regression/position_replica_skips_after_recover.py`, `TestNewIdentityReusesNoFileName` and `TestTruncatedPositionIsExpanded` in internal/server/binlogserver.

**Cost.** A restored cluster has no `binlog.000001`.

<a id="replica-numbers-keyless-rows-differently"></a>

# A replica numbers keyless rows in its own order, as it does behind MySQL

Found by the author of [the fix for replays](bugs-recovery.md#replay-renumbers-keyless-rows).

**Symptom.** After `ADD id SERIAL`, rows have each other's ids on an ordinary replica, if their transactions overlapped.

**Cause.** The cluster numbers rows in the order of their inserts, and a replica in that of its applier. MySQL's manual describes the same for its own replicas.

**Why no logged statement can fix it.** The only clause that could fix the order is `ORDER BY`, which InnoDB ignores once the table has a clustered key. The order of commits would not do either: a replica that was loaded in parallel has another, and MySQL itself numbers by inserts. Until `finish` the statement is refused, so a rollback is safe.

**Logging the rows again** was tried between two MySQL 8.4 servers, which swap the ids in the same way. An update of every row after the statement corrects the replica if the new column is the primary key. But with a nullable unique column it stops the replica with error 1062, because the rows exchange their values one at a time. It would also send each row twice to every CDC reader. Emptying the table first needs two statements in one commit, which no log entry version can hold. Neither was built.

**Test.** `test/repro/regression/replica_numbers_keyless_rows_differently.py` runs the same statements on MySQL and on the cluster, each with a replica. The two sources agree, and so do the two replicas.

<a id="replica-stops-or-differs-after-statement"></a>

# A replica numbered partitioned and MyISAM rows differently

Found by an independent model's test (`replica_stops_or_differs_after_statement.py`).

**Symptom.** Each row had another id. The second case of the script is [a version comment](bugs-accounts.md#account-statement-ends-in-version-comment).

**Cause.** The logged statement did not determine the numbers.

**Fix.** See [numbering](bugs-cutover.md#renumbering-corrupts-old-source).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "numbering").

**Cost.** None measured.

<a id="replica-stores-other-generated-values"></a>

# A replica stored other generated values

Found by the author of [an earlier fix](bugs-cutover.md#rollback-changes-generated-column), who listed these as suspects. A comparison of MySQL 8.4, the cluster and its old source then covered 20 expressions on zero dates, and 45 forms of `ALTER TABLE` on four kinds of table.

| Symptom | Cause | Fix |
|---|---|---|
| A stored `DATE()` of a zero date was NULL on 443ddc7, and zero after a rollback. | The cluster applied `NO_ZERO_DATE` to a date column. The guess that MySQL's applier ignores the logged mode was wrong. | An earlier correction of `CAST` had removed it. |
| `ALTER TABLE` changed a zone-dependent column only on the replica. | MySQL copies a MyISAM table for `FORCE` and most options, and an InnoDB table with a FULLTEXT index for every rebuild. | `isCopiedByMySQL` predicts both. |
| `CONVERT_TZ` with a zone from a column gave NULL on the old source. | Only literals were compared with its zone tables. | Evaluation reports each zone, for rows and DDL. An unknown one gets 1235 until `finish`. |
| DDL stored AES values under another mode than the session's or the source's. | It always used the cluster's global mode. | The stream uses the source's. A mode that a replica would not have gets 1235. |

**No fix.** MySQL evaluates `STR_TO_DATE` in a generated column with the zero-date modes of the session that opened the table. If writers differ in those modes, a replica stores NULL or zero for the same row depending on its table cache, which no event controls. [A narrow refusal](bugs-cutover.md#rounded-invalid-date-stops-old-source) protects the old source.

**Undone.** A generated copy of a date column, `AS (moment)`, kept `2020-00-01` in MySQL under `NO_ZERO_IN_DATE`, so the cluster was changed to copy the bytes. In another run of the same test the replica stored zero. Its result evidently depends on earlier use of the table too, so the cluster applies the mode again.

**Tests.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog, and `TestOldSourceComputesEqualValuesOrClusterRefuses` in test/migration.

**Cost.** Until `finish`, a row with `CONVERT_TZ` is evaluated twice if the source lacks zones. `ALGORITHM=INPLACE` is refused for the newly predicted copies, as in MySQL.

<a id="snapshot-installation-stops-replica"></a>

# A snapshot installation stopped a node's replicas

Found by an independent model's list of promises (GAP-18), and reproduced with a MySQL 8.4 replica.

**Symptom.** The guarantees said that the binlog is the same on every node. But the replica of a node that had just caught up from a snapshot got error 1236 and stayed stopped, although the node restored the files from its peers seconds later.

**Cause.** A dump looked only at the files that the node had at that moment.

**Fix.** Before it refuses a request, a dump restores earlier files until the request is valid or no copy is left. A running stream whose file is replaced ends without an error packet, so the replica reconnects. It first waits for the installation to end: without that, the replica of a paused node still got 1236.

**Text.** The rest of that sentence was wrong, and is corrected. Each node purges by its own clock and disk, and after a snapshot it begins a file at another transaction than its peers. A position in that file gets 1236 on another node, and never other events. Equal boundaries would need a peer's files before the node may apply its log.

**Siblings.** A new member, a damaged manifest and a missing file take the same path.

**Tests.** `TestDumpAfterSnapshotInstallationWaitsForBackfill` and `TestSnapshotInstallationLetsAConnectedReplicaReconnect`.

**Cost.** Such a request waits for the copies.
