<a id="aborted-cutover-skips-event"></a>

# An aborted cutover skipped an event

**Found by** an independent model's test.

**Symptom.** A daily event that was due during an attempt that timed out ran on neither side.

**Cause.** MySQL skips the times of recurring events while its scheduler is off.

**Fix.** Before the scheduler starts again, the last missed time becomes a one-time event with the same definer, settings and body. The leader first commits that this time has run, so a failure in between skips it and cannot repeat it. An event with an interval under a minute only continues with its next time.

**Siblings.** A rollback skipped times in the same way, and events of unmigrated databases share the scheduler. Both are covered.

**Failed.** The first version kept that mark in each event's record on the cluster. An unmigrated event has none, and ran again at the next rollback.

**Test.** `TestTimesThatAnAbortOrRollbackSkipsRunOnceOnTheSource`.

**Cost.** An abort or rollback with such events takes up to a second longer, after the source accepts writes.

<a id="accepted-statements-stop-reverse-stream"></a>

# Accepted statements stopped the reverse stream

Found by an independent model's test (`accepted_statements_stop_reverse_stream.py`).

**Symptom.** Twelve statements each ruled out the rollback.

**Cause.** The cluster lacked their checks.

**Fix.** The scope record has the foreign keys of unmigrated tables. Long file names and the stream's own account are refused. Three account errors are MySQL's. [The source parses programs](bugs-cutover.md#view-syntax-stops-reverse-stream), and [the load uses the global zone](bugs-writes.md#unique-virtual-column-accepts-duplicate).

**Siblings and limits.** ALTER FUNCTION ... CONTAINS SQL, dropping and adding the input of a generated column, and non-ASCII bytes converted to ascii also stopped replicas.

**Test.** `test/repro/regression/accepted_statements_stop_reverse_stream.py`.

**Cost.** None measured.

<a id="alternating-zone-offsets-stall-rollback"></a>

# Alternating zone offsets stalled the old source

Found by an independent model's test of an earlier fix.

The offset followed each row's TIMESTAMP even if no expression read it. Each change starts an event, for which MySQL scans a keyless table. The last offset now stays while it reproduces the rows.

**Limit.** A keyless table whose stored values need alternating offsets, such as HOUR(timestamp_column), is still slow there.

**Test.** `test/repro/regression/alternating_zone_offsets_stall_rollback.py`.

<a id="automatic-routine-grant-blocks-rollback"></a>

# An automatic routine grant blocked the rollback

Found by an independent model's test (`automatic_routine_grant_blocks_rollback.py`).

**Symptom.** Revoking a grant that only the cluster had made stopped the old source with 1403.

**Cause.** An earlier fix introduced it: the automatic grant ignored the privileges that the creator had through a wider account.

**Fix.** The session's own privileges decide. A routine's REVOKE is also logged with `IF EXISTS` for MySQL 8.0.30 and later, because a replica grants to the definer instead of the creator.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="cascade-in-other-zone-changes-source-row"></a>

# A cascade in another time zone changed a stored date on a replica

Found by an independent model's test of an earlier fix (`cascade_in_other_zone_changes_source_row.py`).

A cascade evaluates no stored column, but the replica did, in the zone of the deleting session. [The logged zone must reproduce the row](bugs-cutover.md#delete-in-other-zone-stops-reverse-stream).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "rows that were written in another zone").

<a id="cluster-fences-itself-at-moved-address"></a>

# The cluster fenced itself

Found by an independent model's test.

**Symptom.** After the cutover, the operator pointed the source's address at the cluster. The next leader set `super_read_only` there.

**Cause.** The cluster has a copy of the migration's account, and the leader did not check which server it had reached.

**Fix.** A control session refuses a server with the cluster's own `server_uuid`, and the status says so. A proxied login at that address was tried too, and did not recurse.

**Test.** `test/repro/regression/cluster_fences_itself_at_moved_address.py`. **Cost.** None for a MySQL source.

<a id="common-alters-stop-reverse-stream"></a>

# Common forms of ALTER TABLE stopped the old source

Found by an independent model's test (`common_alters_stop_reverse_stream.py`).

**Cause.** The planner lacked five of MySQL's checks.

**Fix.** `SET DEFAULT` with a literal on a large object or an invalid value on an `AUTO_INCREMENT` column, `MODIFY` of a column that the statement adds, and a copy that redefines a foreign key's column get MySQL's errors. Removing `AUTO_INCREMENT` counts as a copy. Dropping a referenced unique key is refused only until `finish`, because MySQL before 8.4 allows it.

**Siblings.** 1,408 statements of one or two of 52 clauses ran on both servers. They found the widened `VARCHAR` and the `NOT NULL` column of a foreign key. What still differs is MySQL's rejection of `ALGORITHM` and `LOCK` clauses, which the binlog omits, and a fault of MySQL in a statement that is refused until `finish`.

The earlier check also rejected an expression such as `(JSON_ARRAY())`, which MySQL accepts (`json_column_default_is_refused.py`).

**Wrong on the first try.** Any longer `VARCHAR` was rejected in a copy, but MySQL accepts one whose length prefix keeps its size (`widened_foreign_key_column_is_refused.py`).

The first fix also omitted error 1826 for a statement that drops a foreign key and adds one of the same name. MySQL 8.4 rejects that with either algorithm, and with `foreign_key_checks` off.

`TEXT` to `BLOB` and `VARCHAR` to `VARBINARY` counted as copies, so a foreign key's column made `NOT NULL` in the same statement got 1832. They now count as in-place changes if the column has no index, keeps its length prefix and does not shrink. `CHAR` to `BINARY` is still mispredicted (test/repro/open/progress/char_to_binary_is_refused.py); no fix was tried.

**Tests.** constraints.sql in internal/sql/ddl/testdata, and `TestReverseStreamRefusesWhatTheSourceMayReject` in internal/sql/schemachange.

**Cost.** Statements that only Transload accepted now fail.

<a id="convert-tz-column-prevents-rollback"></a>

# CONVERT_TZ in a stored column gave NULL on the old source

Found by an independent model's test of an earlier fix (`convert_tz_column_prevents_rollback.py`).

Only the session's zone was checked against the source's tables. Named arguments are now checked too, and get 1235, as does AES under another block_encryption_mode than the source's.

**Siblings.** [A zone name from a column, and AES in DDL](bugs-binlog.md#replica-stores-other-generated-values).

**Test.** `test/repro/regression/convert_tz_column_prevents_rollback.py`.

<a id="converted-memory-table-is-not-refilled"></a>

# A converted MEMORY table was not refilled

Found by an independent model's test.

**Cause.** The refill covered the tables that were in MEMORY on either side when the leader noticed the restart. The applier may have converted the emptied table before that. The comparison then refused the rollback.

**Fix.** MySQL logs a `TRUNCATE` when it first opens such a table. The leader already read those, and now refills the cluster's table of that name. It skips a table that a foreign key references, whose `TRUNCATE` would stop the applier.

**Not covered.** A table that was also renamed, and versions of MySQL that do not mark that statement with a comment.

**Test.** `test/repro/regression/converted_memory_table_is_not_refilled.py`. **Cost.** A table that has replaced a MEMORY table is refilled too.

<a id="create-select-doubles-backslash-on-source"></a>

# A replica doubled a generated column's backslash

Found by an independent model's test of an earlier fix (`create_select_doubles_backslash_on_source.py`).

Rows were logged with NO_BACKSLASH_ESCAPES, and MySQL parses a table's expressions in the mode in which it opens the table. That mode is now omitted, at no cost.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "rows that were written in another zone").

<a id="cutover-breaks-replicas-of-source"></a>

# A cutover broke the source's replicas

Found by an independent model's test.

**Symptom.** If the cluster had a transaction of its own before the cutover, each replica of the source got error 1236 at its next reconnect.

**Cause.** The reverse stream added those GTIDs to the source's `gtid_purged`, which reaches no replica.

**Fix.** It commits an empty transaction for each, as it did on MySQL 5.7. More than 10,000 still go to `gtid_purged`, because each may need a sync before the reverse stream starts. A tester measured over a minute for 6,000 at a round trip of 4 ms, so the limit was 100 unless a replica is connected. That broke a disconnected replica even on a fast link (`test/repro/regression/cutover_breaks_disconnected_replica.py`). The limit is now a time: after each 100, the rest go to `gtid_purged` if they would take over 5 s at the measured rate.

**Test.** `test/repro/regression/cutover_breaks_replicas_of_source.py`. **Cost.** One commit on the source for each, after the freeze.

<a id="cutover-corrupts-definer-of-latin1-event"></a>

# A cutover corrupted the definer of a latin1 event

Found by an independent model's test (`cutover_corrupts_definer_of_latin1_event.py`).

**Symptom.** The source's event had a doubly encoded definer, and never ran again.

**Cause.** An earlier fix sent `ALTER EVENT` in UTF-8 under the event's `character_set_client`.

**Fix.** The statement is converted to that character set, or else sent under utf8mb4.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="cutover-fences-running-event"></a>

# The cutover fenced a running event

**Found by** an independent model's test.

**Symptom.** The last run of an event failed on the source, and counted as done.

**Cause.** The cutover waited only if some event was enabled, and found running ones only in `performance_schema`.

**Fix.** It always stops the scheduler and waits, before and within the attempt. Without `performance_schema` it reads the process list.

**Test.** `test/repro/regression/cutover_fences_running_event.py`.

**Cost.** A running event of any database delays the cutover. If the source has an event, the attempt takes 50 ms longer before its fence.

<a id="cutover-loses-grants-of-wider-host"></a>

# Grants of a wider host stopped working at the cutover

Found by an independent model's test (`cutover_loses_grants_of_wider_host.py`).

**Symptom.** A login as `app@localhost` lost what MySQL gave it through `app@'%'`.

**Cause.** MySQL matches database, table and routine grants by user name and client address while no role is active. We used the account alone.

**Fix.** `GetClientAccess` does the same, and a shared plan records which accounts matched. Grants of the anonymous user are not covered.

**Test.** `testGrantsOfWiderAccounts` in test/clients/definer_privileges_test.go, which also runs on MySQL.

**Cost.** Such a login gains privileges at the upgrade.

<a id="delete-in-other-zone-stops-reverse-stream"></a>

# A delete in another time zone stopped a replica

Found by an independent model's test of an earlier fix (`delete_in_other_zone_stops_reverse_stream.py`).

**Symptom.** Error 1032 on a table with DATE(timestamp_column) in its key.

**Cause.** [The first fix](bugs-cutover.md#rollback-changes-generated-column) logged the session's zone, chosen from the text of the expressions. MySQL also evaluates them for a before image, which another session may have written.

**Fix.** The leader evaluates them, and logs a zone that reproduces the image and passes its checks: the session's offset, the global one, any other, and last a name. An update whose images need different zones is logged as a delete and an insert.

**Cost.** Expressions are evaluated again for writes in a named zone, updates of tables with cascades, and before images with generated values in an index or without a key.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "rows that were written in another zone").

<a id="deposed-leader-stops-reverse-stream"></a>

# A deposed leader stopped the reverse stream

**Found by** an independent model's test.

**Symptom.** Every rollback was refused until a manual `START REPLICA`.

**Cause.** The cutover's check changed channels outside the control session, which a successor kills. Nothing restarted a stopped channel.

**Fix.** The check uses a control session, which also keeps a paused leader from removing its successor's channel. The leader restarts a stopped channel after 30 s, or at once for a rollback.

**Test.** `test/repro/regression/deposed_leader_stops_reverse_stream.py`, `TestCutoverAndRollbackRepairTheirOwnChannels`.

**Cost.** None.

<a id="dropped-user-survives-second-cutover"></a>

# A dropped account survived the second cutover

**Found by** an independent model's test.

**Symptom.** An account that was created after a cutover, and dropped on the source after the rollback, still logged in.

**Cause.** Every account that a client created was marked local, and the stream and the cutover leave those alone.

**Fix.** Local now means that no source has the account. One that the reverse stream carries is not marked. For a cutover of an earlier release, the leader removes the marks of the accounts that the old source has, once that has caught up.

**Not covered.** An account that an earlier release has marked, and whose rollback that release completed, keeps the mark until a cutover copies it.

**Test.** `test/repro/regression/dropped_user_survives_second_cutover.py`.

**Cost.** None.

<a id="early-rollback-loses-reverse-channel"></a>

# An early rollback lost the reverse channel

**Found by** an independent model's test.

**Symptom.** A rollback just after the cutover was aborted, and so was every later one.

**Cause.** It trusted the status of the previous reverse stream. Probably it then interrupted the creation of the channel, which counted as complete from then on.

**Fix.** A rollback needs a fresh measurement from the running session, and a channel without a configuration is created again.

**Test.** `TestCutoverAndRollbackRepairTheirOwnChannels`.

**Cost.** None.

<a id="edited-account-survives-cutover"></a>

# An account that a direct edit had removed survived the cutover

**Found by** an independent model's test.

**Symptom.** After `UPDATE mysql.user`, the cluster kept the old name of an account that the stream had created.

**Cause.** The cutover dropped only names that an earlier copy had listed.

**Fix.** It drops every account that the source lacks, except reserved and local ones. Releases 95ef8f9 and d233862 marked no account as local, so the first `migrate start` marks all existing ones, and an unlisted account without a password time, as those releases wrote it, stays.

**Test.** `test/repro/regression/edited_account_survives_cutover.py`.

**Cost.** None.

<a id="event-created-in-cutover-never-runs"></a>

# An event that was created during the cutover never ran

**Found by** an independent model's test.

**Symptom.** The fence failed its body.

**Cause.** The decision to stop the scheduler preceded the event.

**Fix.** See [bugs-cutover.md#cutover-fences-running-event](bugs-cutover.md#cutover-fences-running-event).

**Test.** `TestEventThatIsCreatedDuringTheCutoverRuns`.

**Cost.** See there.

<a id="event-renamed-in-cutover-stays-disabled"></a>

# An event that was renamed during a cutover stayed disabled

Found by an independent model's test.

**Cause.** The cutover disables the source's events before the fence, and knew them only by name.

**Fix.** It also records their creation times, except one that an event with that status already shares.

**Test.** `TestEventThatIsRenamedBeforeTheFenceStaysEnabled`.

**Cost.** A field in the migration's record.

<a id="event-repeats-after-aborted-cutover"></a>

# An event of MySQL 5.7 ran again after an aborted cutover

**Found by** an independent model's test.

**Symptom.** One time committed on the source, and again on the cluster after the next cutover.

**Cause.** Under `super_read_only`, 5.7 starts events without recording it. Only the rollback allowed for that.

**Fix.** The abort also skips all earlier times on the cluster.

**Test.** `TestEventThatMySQL57StartsUnderTheFenceOfAnAbortedCutoverRunsOnce`.

**Cost.** None.

<a id="event-repeats-after-source-crash-in-rollback"></a>

# A source crash at the end of a rollback repeated an event

**Found by** an independent model's test.

**Symptom.** The source restarted writable, and ran a one-time event that the cluster had committed.

**Cause.** The rollback removed the persisted fence before it disabled completed events.

**Fix.** It restores the events first, and stops a scheduler that a restart has started before it lifts the fence.

**Failed.** Stopping the scheduler on MySQL 5.7 too hid that it had started events without recording them; `TestMySQL57EventStartedUnderTheFenceIsNotRepeated` caught that.

**Test.** `TestRollbackDisablesACompletedEventBeforeItRemovesThePersistedFence`.

**Cost.** None.

<a id="failed-worker-ends-rollback"></a>

# A failed worker of MySQL 5.7 ended the rollback

Found by `TestMySQL57AppliesInParallelForARollback`, which failed in 5 of 8 simultaneous runs, and by a lead of an independent model's test.

**Cause.** The leader recovers the workers that it has added, but a comparison that met the failure first ended the command.
And an applier's error was recognized only by its text, which a server without its message files leaves empty, so nothing recovered there.

**Fix.** The rollback waits for the stream again, within its timeout. An error number counts as an error.

**Test.** That test, which now runs without message files. It does not reach the empty text, which only the tester's timing-dependent script showed; that passes now.

**Cost.** None.

<a id="finish-leaves-channel-after-leader-crash"></a>

# `finish` left the channel after a leader crash

**Found by** an independent model's test.

**Symptom.** It exited with 0, and the source kept the channel and relaxed settings.

**Cause.** The commit that ended the migration forgot the password before the cleanup.

**Fix.** That commit now schedules the cleanup, which any leader runs for up to 10 s. A second commit forgets the password and records a failure, which the command reports.

**Test.** `test/repro/regression/finish_leaves_channel_after_leader_crash.py`.

**Cost.** `finish` waits 10 s for a source that is down.

<a id="full-myisam-table-stops-reverse-stream"></a>

# A full MyISAM table stopped the old source

Found by an independent model's test (`full_myisam_table_stops_reverse_stream.py`).

**Symptom.** The cluster accepted rows beyond the file size that `MAX_ROWS` allows. The reverse stream stopped, and the rollback was refused.

**Fix.** After that error, the leader removes `MAX_ROWS` from the source's table and [refills](bugs-cutover.md#large-memory-table-is-not-refilled) it. The limits of a repair apply.

**Rejected.** Refusing the rows. The limit is in bytes of the source's file, whose fragmentation the cluster does not know, so a safe bound would refuse writes that MySQL accepts.

**Test.** `TestRollbackEnlargesAFullMyISAMTable`.

**Cost.** It first turned `super_read_only` off, which [lost writes](bugs-cutover.md#maintenance-lifts-source-fence).

<a id="full-nontransactional-table-stops-reverse-stream"></a>

# A full MEMORY table stopped the old source

Found by an independent model's test of an earlier fix (`full_nontransactional_table_stops_reverse_stream.py`).

The limit ignored ALTER TABLE, and the intermediate size of a transaction. Both now count, at the cost of one scan for such DDL.

**Sibling.** [A MyISAM table with a small MAX_ROWS](bugs-cutover.md#full-myisam-table-stops-reverse-stream).

**Test.** `test/repro/regression/full_nontransactional_table_stops_reverse_stream.py`.

<a id="functional-index-in-other-zone-crashes-source"></a>

# An update in another time zone crashed the old source

Found by an independent model's test of an earlier fix.

**Cause.** InnoDB computed the old key of a functional index in the logged session zone, missed the entry, and aborted.

**Fix.** For a table with such an index, each image is logged in the global zone, unless a stored value needs another.

**Limit.** Entries that sessions in other zones wrote on the source cannot be known, and can still be missed.

**Cost.** Each image's expressions are evaluated again.

**Test.** `test/repro/regression/functional_index_in_other_zone_crashes_source.py`.

<a id="futile-rollback-stalls-all-commits"></a>

# A rollback that could not succeed stalled all commits

**Found by** an independent model's test of the fix of [bugs-cutover.md#mysql57-rollback-times-out](bugs-cutover.md#mysql57-rollback-times-out).

**Symptom.** One-row inserts waited 29 s, and the rollback was then refused.

**Cause.** The limit was a fifth of the source's rate, however low that was and however long the lag.

**Fix.** No limit applies if the lag would outlast ten timeouts. It is at least five commits per second, and delays each by at most 3 s.

**Test.** `TestComputeCommitLimit`.

**Cost.** With more than about three waiting clients for each transaction per second of the source, the lag no longer shrinks.

<a id="idle-source-reader-blocks-reverse-stream"></a>

# An idle reader of the old source blocked the reverse stream

Found by an independent model's test.

**Symptom.** The applier's first DDL waited for the metadata lock of an idle transaction, and each rollback timed out.

**Cause.** The leader ended only the holders of row locks.

**Fix.** It also ends a holder of such a metadata lock that has been idle for 5 minutes, or for 3 s during a rollback. MySQL 5.7 does not show the holder, so there a rollback ends every idle transaction while the applier waits.

**What failed.** Ending any holder that was idle at that moment. A tester showed that it killed a working `mysqldump`.

**Test.** `TestIdleReaderOfTheOldSourceDoesNotBlockTheRollback`. **Cost.** One more query twice a second while the old source lags.

<a id="interrupted-event-lost-at-second-cutover"></a>

# The second cutover dropped an interrupted event

**Found by** an independent model's test.

**Symptom.** A one-time event that a rollback had interrupted ran on neither side.

**Cause.** The cutover kept the event's cursor, but not its uncommitted run.

**Fix.** Such an event starts again with only the source's last start as its cursor.

**Test.** `test/repro/regression/interrupted_event_lost_at_second_cutover.py`.

**Cost.** None.

<a id="keyless-counter-updates-stall-rollback"></a>

# Repeated updates of a keyless row stalled the old source

Found by an independent model's test of an earlier fix.

[Split updates](bugs-cutover.md#keyless-update-changes-other-row-on-source) left one deleted version each, which every later delete scanned. Within each chunk of a transaction, the binlog now has only the first delete and the last insert.

**Cost.** Readers of the binlog do not see those intermediate versions.

**Test.** `test/repro/regression/keyless_counter_updates_stall_rollback.py`.

<a id="keyless-delete-in-other-settings-stops-reverse-stream"></a>

# A delete under other settings stopped the old source

Found by an independent model's test (`keyless_delete_in_other_settings_stops_reverse_stream.py`).

**Symptom.** The reverse stream stopped with 1032, and the rollback failed.

**Cause.** A replica computes the generated columns of a before image again. [The search for the writer's zone](bugs-cutover.md#delete-in-other-zone-stops-reverse-stream) tried neither other named zones nor another `sql_mode`.

**Fix.** If it fails, the cluster tries each mode that can change a value, and then each named zone that the source has.

**Rejected.** Omitting the column from the before image can delete the wrong one of two rows. Refusing the delete is wrong where only the source can reproduce the value.

**Limit.** A row whose writer differed in several such settings at once is not reproduced. It stops any MySQL replica of MySQL too.

**Tests.** `TestOldSourceComputesEqualValuesOrClusterRefuses` in test/migration, and `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog.

**Cost.** One more evaluation of such a before image, and up to 600 of a zone-dependent one that nothing reproduces.

<a id="keyless-statement-stops-reverse-stream"></a>

# One update of a keyless table stopped a replica

Found by an independent model's test (`keyless_statement_stops_reverse_stream.py`).

**Symptom.** Shifting a nullable unique column, or moving rows between partitions, gave errors 1062 and 1863.

**Cause.** The replica reorders the updates of one event.

**Fix.** See [keyless updates](bugs-cutover.md#keyless-updates-lost-at-rollback).

**Test.** `TestReplicaAndReplayRepeatRandomChangesOfKeylessTables` in test/binlog.

**Cost.** [Entry version 8](entry-version-8.md).

<a id="keyless-update-changes-other-row-on-source"></a>

# The old source updated another row of a keyless table

Found by an independent model's test of an earlier fix (`keyless_update_changes_other_row_on_source.py`).

**Symptom.** With the rows ('1', '23') and ('12', '3'), an update of the second changed the first, and the rollback succeeded.

**Cause.** A MySQL 8.4 replica of MySQL does the same, and applies the delete of such a row correctly. Its hash scan evidently takes equal hashes for equal rows in an update.

**Fix.** While the old source follows, a keyless update is logged as a delete and an insert. The deletes of one statement share events.

**Cost.** Readers of the binlog see two changes, and the row moves to the end of the replica's table. That would change the numbers of a later AUTO_INCREMENT column, so after `finish` updates stay updates, and other replicas keep MySQL's fault.

**Test.** `test/repro/regression/keyless_update_changes_other_row_on_source.py`.

<a id="keyless-updates-lost-at-rollback"></a>

# A replica lost the second update of a keyless row

Found by an independent model's test (`keyless_updates_lost_at_rollback.py`).

**Symptom.** Two updates of one row in one transaction left the old source with the first value, or stopped it.

**Cause.** Consecutive updates shared one rows event. MySQL's hash scan applies an event in its own order and matches each updated row against the remaining before images, by a hash without the BLOB columns.

**Fix.** An update starts a new event if that hash of its before image equals that of an earlier after image, if it changes an index, or if the table has a unique index or partitions.

**Siblings and limits.** The test covers ten shapes of table with seeded statements. One event for every row would be simpler, but makes a replica scan a table without indexes once per row.

**Test.** `TestReplicaAndReplayRepeatRandomChangesOfKeylessTables` in test/binlog.

**Cost.** [Entry version 8](entry-version-8.md). Up to one event for each row.

<a id="large-memory-table-is-not-refilled"></a>

# After a restart of the old source, some tables were not refilled

Found by a model's test of the refill.

**Symptom.** The rollback was refused for a MEMORY table above the global `max_heap_table_size`, for a crashed MyISAM table, and for any MEMORY table if the restart fell within a rolling upgrade.

**Cause.** The refill skipped a table above that limit, covered no other engine, and was decided only once for each restart.

**Fix.** The leader records that limit and raises it until the refill ends. It checks the MyISAM tables after each restart, refills the corrupt ones, and repairs them first if they stop the applier. A refill that an old member prevents stays recorded until that is upgraded.

**Test.** `TestRefillRaisesTheHeapLimitForALargeTable`, `TestRollbackRefillsCrashedMyISAMTables` and `test/repro/regression/refill_follows_rolling_upgrade.py`.

**Later fixes.** [An applier](bugs-cutover.md#maintenance-lifts-source-fence) runs the repair, so a read-only database no longer refuses it (`test/repro/regression/crashed_myisam_table_in_read_only_database.py`). The check uses the source's names, and the refill includes each MyISAM table whose name the source lacks (`renamed_crashed_myisam_blocks_rollback.py`).

**Still open.** Tables above 64 MiB are not checked. After `--external-fence` the repair is tried too, and skipped if the account lacks the privileges (`test/repro/regression/crashed_myisam_table_after_external_fence.py`).

**Cost.** One repair for each restart and leader.

<a id="last-event-run-commits-twice-after-abort"></a>

# The last run of an event committed twice after an abort

Found by an independent model's test.

**Cause.** When its scheduler starts, MySQL may run an event that has passed its last time, depending on the other events in its queue. The leader had created a late run too.

**Fix.** Before such a late run, the leader drops or disables the event, as its completion would.

**Test.** `TestLastTimeWithinAnAbortedCutoverRunsOnce`.

**Cost.** None measured.

<a id="late-truncation-empties-table-after-rollback"></a>

# A late truncation of a MEMORY table reached the cluster

Found by `TestTruncationOfAReplacedMemoryTableIsNotAppliedAfterARollback`, which failed once on a busy host, and by an independent model's test (`rollback_empties_refilled_memory_table.py`).

**Symptom.** After the rollback, the cluster lacked the row of a table that had replaced a MEMORY table.

**Cause.** The leader searched once after a restart for the `TRUNCATE` that MySQL logs at the first use of such a table. The applier logged it later.

**Fix.** Each new transaction of the old source is classified, also at the end of the refill and of the rollback's drain. The `DROP TEMPORARY TABLE` that MySQL 5.7 logs at a disconnect is no write of the source either.

**Test.** `TestLateTruncationOfAMemoryTableIsNoWriteOfTheSource`.

**Cost.** One query in the rollback's freeze.

<a id="leftover-probe-channel-blocks-cutover"></a>

# The probe channel blocked the cutover

**Found by** an independent model's test.

**Symptom.** After a source crash during the check, the cutover refused its own channel.

**Cause.** The refusal of appliers preceded the removal of that channel.

**Fix.** The probe, which can receive nothing, is exempt.

**Test.** `TestCutoverAndRollbackRepairTheirOwnChannels`.

**Cost.** None.

<a id="local-account-stops-reverse-stream"></a>

# A statement on a local account stopped the reverse stream

**Found by** an independent model's test.

**Symptom.** `ALTER USER` on an account from before the cutover stopped the old source with error 1396.

**Cause.** The source never got its `CREATE USER`.

**Fix.** Such a statement is logged with a marker. The old source's connection gets a statement without effect of the same length in its place; other replicas and a point-in-time recovery execute it. A statement that names both kinds of account gets error 1235 until `migrate finish`.

**Rejected without a trial.** Leaving it out of the binlog would make a recovery restore a dropped account. Creating the account on the source would give it access there.

**Test.** `TestStatementsOnLocalAccountsBypassTheOldSource`.

**Cost.** The new refusal. A node of an earlier release sends the statement unchanged.

<a id="local-definer-breaks-source-after-rollback"></a>

# A local definer broke the source after a rollback

**Found by** an independent model's test.

**Symptom.** Every insert on the source got error 1449 from a trigger that a cluster-only account had created after the cutover.

**Cause.** The old source got the trigger, but never had its definer.

**Fix.** While it follows, DDL that makes such an account the definer of a trigger, event, view or routine gets error 1235, unless the object has `SQL SECURITY INVOKER`. Another definer on the source would change the object's privileges.

**Test.** `TestStatementsOnLocalAccountsBypassTheOldSource`.

**Cost.** The refusal.

<a id="maintenance-lifts-source-fence"></a>

# The old source acknowledged writes during the leader's maintenance

Found by a model's review of three earlier fixes.

**Symptom.** After the cutover, the old source acknowledged 21 writes of `root` during the repair of a MyISAM table. The cluster lacked them.

**Cause.** `super_read_only` refuses the leader's own statements too. The leader turned it off to repair a table, to make a new database read-only, and to disable the events of a cutover by 443ddc7. A crash then left it off.

**Fix.** A replication applier is exempt from `super_read_only`, and executes `init_replica` when it starts. The leader puts its statements there, and starts the applier of a channel without a source. The value also holds the source's own one, so each later control session can wait for the statements and restore it. Outside a cutover's freeze, only an abort or rollback now turns the fence off.

MySQL 5.7.20, 8.0.21 and 8.4 report no error of such a statement, so the callers check the result. The applier has every privilege, so the leader reads the account's grants, and disables only events that a rollback can enable again.

| Rejected | Why |
|---|---|
| Waiting until the source has refused no write for 2 s (the earlier guard) | A client that reads `@@super_read_only`, or writes rarely, causes no refusal. |
| `FLUSH TABLES WITH READ LOCK` meanwhile | It blocks the leader's statement too, and ends with the leader's connection. |
| The statements in the cluster's binlog | They would reach other replicas, and not an applier that has stopped. |

**Test.** `TestRepairOfTheOldSourceAdmitsNoPrivilegedWrite` and `TestFenceOfANewDatabaseAdmitsNoPrivilegedWrite`, which fail without the fix, and `TestInterruptedMaintenanceIsUndone`.

**Cost.** Disabling those events needs `REPLICATION_SLAVE_ADMIN` and `RELOAD` also without a reverse stream. Without them the leader logs a warning.

<a id="merge-table-write-survives-cutover"></a>

# A write through a MERGE table was lost

Found by a tester, on real processes.

Its rows events name the MERGE table, which the cluster cannot hold, and were skipped. DDL with a UNION option now blocks the listed tables until the operator copies them again.

**Test.** `TestStatementsWhoseTextIsNotEnough`.

<a id="migration-account-change-blocks-rollback"></a>

# A change of the migration's account blocked the rollback

Found by an independent model's tests (`migration_account_change_blocks_rollback.py`, `other_revokes_leave_both_sides_read_only.py`, `revoked_replication_admin_blocks_rollback_end.py`).

**Symptom.** After a `REVOKE` on the cluster, a rollback left both sides read-only. After a new password, none could begin.

**Cause.** The reverse stream carries statements on that account to the old source, and nothing checked it again after the cutover.

**Fix.** After its drain, a rollback logs in again and checks the privileges for the fence, the read-only databases and the channel; a failure reopens the cluster. `resume --source` accepts new credentials after the cutover.

**Test.** `TestRollbackAfterChangesOfTheMigrationAccount`.

**Cost.** One login in the rollback's freeze.

<a id="mixed-engine-transaction-lost-at-rollback"></a>

# A transaction on MyISAM and InnoDB lost rows at the rollback

Found by an independent model's test (`mixed_engine_transaction_lost_at_rollback.py`).

**Symptom.** The old source recorded the GTID after the MyISAM row and stopped.

**Cause.** All rows had one GTID, which MySQL ends with the first nontransactional statement.

**Fix.** Each table outside InnoDB gets its own GTID, before the InnoDB rows. All of them still commit in one log entry.

**Siblings and limits.** Triggers, MEMORY tables and transactions in files are covered. The cluster also accepts the order that MySQL refuses with 1785. A replay can stop between the GTIDs of one transaction.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "mixed engines").

**Cost.** [Entry version 8](entry-version-8.md). One more pass over the rows for each such table, and a replica applies these GTIDs serially.

<a id="mysql57-discarded-partition-crashes-source"></a>

# A recopy of a discarded partition seemed to crash MySQL 5.7.20

Found by an independent model's test. It is a defect of the tests' installation, not of Transload.

**Cause.** That build does not find its `errmsg.sys`, and InnoDB asserts `format != 0` whenever it reports a warning. With `lc_messages_dir` set, the read gets error 1814, a recopy blocks the table, and a first load stops with the remedy.

**What was tried.** Blocking the table at the streamed `DISCARD` prevented the crash, and was undone because it made the recopy after a quick `IMPORT` manual. A probe of InnoDB's dictionary then showed that even `IMPORT` crashed, which led to the assertion in the log.

<a id="mysql57-rollback-times-out"></a>

# A rollback to a slow source never completed

**Found by** `TestMySQL57TakeoverAndRollbackUnderFaults`, which failed in two of four runs of the suite beside other disk load. An independent model's history check met it with MySQL 8.4 too.

**Symptom.** Each `migrate rollback` timed out, and the cluster stayed writable.

**Cause.** Since [the fix for a power loss](bugs-queries.md#relaxed-source-loses-rows-at-power-loss), MySQL 5.7 syncs twice for each transaction, on one thread. On a saturated disk it applied 20 to 90 transactions
per second while the clients committed 175, so the lag grew from 6,000 to 32,000 during the repeated commands. The test failed in four of four such runs. Nothing tied the clients' rate to the source's.

**Fix.** While a rollback waits:

- The leader limits client commits to a fifth of the source's rate, unless the lag is low, would end by itself within half of `--timeout`, or is [too long](bugs-cutover.md#futile-rollback-stalls-all-commits). The limit also covers the comparisons before the freeze.
- MySQL 5.7 gets 32 workers, which share their syncs. On the same disk it then applied 130 to 230 transactions per second instead of 20 to 35. After a restart of such a source the leader
  creates the channel anew, since 5.7 recovers workers from a relay log that it does not sync.

**A bug that this caused.** In one of 24 runs of the fault test, the workers stopped for good near a change of leader in the relay log. The error was not kept, and neither cut transactions nor deadlocks
reproduced it. After any error of its workers, the leader now creates the channel again, and returns to one thread if they then make no progress. A rollback compares all rows after such an error.

**Tried.** Freezing writes when the lag would drain within three quarters of `--timeout` did nothing for a larger lag, and is removed. The limit alone would need over four minutes for the measured backlog (extrapolated).
Workers from the cutover on would expose 5.7's parallel applier to every fault, for a rollback that may never come.

**Test.** `TestRollbackThrottlesWritesForASourceThatCannotKeepUp`, `TestMySQL57AppliesInParallelForARollback`, `TestComputeCommitLimit`, and the unchanged fault test.

**Result.** On a busy disk, with 8 ms added to each sync of MySQL, the 5.7 fault test then passed 18 of 18 runs. Under the same delay, MySQL 8.4 applied about 100 transactions per second with its four workers.
A backlog of 17,000 shrank steadily, but took four minutes, which exceeded the timeout of `TestMySQLTakeoverAndRollbackUnderFaults`. More workers for MySQL 8 were not tried.

**Cost.** During the command, commits can take seconds, also if it then times out. A deadlock between workers costs a second. A 5.7 source still falls behind until a rollback is requested.

<a id="mysql57-temporary-tables-block-cutover"></a>

# Temporary tables on MySQL 5.7 block the cutover

Found by an independent model's test. At about 200 `DROP TEMPORARY TABLE` a second, the cutover times out with writes frozen meanwhile. Nothing is lost.

**Cause.** MySQL 5.7.20 logs each with a GTID despite the fence, so the source's GTID set is never final.

**What failed.** `drainStream` read the additional transactions and accepted them if all were such drops. The stream kept applying later ones, so the commit that enables writes failed its condition on the exact GTID set. A fix must also stop the stream at the final set.

**Fix.** The stream batches those statements, and notes its last other transaction. The cutover waits for the source's latest set, suspends the stream's batches, and commits at the applied set if only such drops followed the drained one (`migration/final_set.go`).

**Test.** `test/repro/regression/mysql57_temporary_tables_block_cutover.py`.

<a id="mysql57-views-break-at-cutover"></a>

# Views of MySQL 5.7 gave syntax errors after the cutover

Found by a tester, on real processes.

A view that did not parse was only a warning. A streamed one is now replaced with the source's quoted text, and one that still does not parse needs an exclusion.

**Test.** `test/repro/regression/mysql57_views_break_at_cutover.py`.

<a id="named-lock-survives-rollback-and-cutover"></a>

# A named lock survived a rollback and the next cutover

Found by an independent model's test.

Another client held the name on the source meanwhile, and the first holder then overwrote its write. Only row and table locks ended at a switch.

**Fix.** A session that has held a named lock since before a rollback gets error 1152 once the writes have returned. A first cutover does not end such a lock: a name belongs to no database, and it never excluded the source's clients.

**Cost.** Holders that use only other databases lose their locks too.

**Test.** `TestNamedLockEndsWhenTheWritesReturnAfterARollback`.

<a id="new-database-has-no-schema-fence"></a>

# A new database had no schema fence

**Found by** an independent model's test.

**Symptom.** After a restart, a source without an option file accepted writes to a database that was created after the cutover.

**Cause.** The fence was set once.

**Fix.** The leader extends it twice a second, and at `finish`.

**Test.** `test/repro/regression/new_database_has_no_schema_fence.py`.

**Cost.** It first turned `super_read_only` off, which [could lose writes](bugs-cutover.md#maintenance-lifts-source-fence).

<a id="open-source-transaction-ends-rollback"></a>

# An idle transaction on the old source stopped the reverse stream

**Found by** an independent model's test.

**Symptom.** The applier failed with error 1205, and stayed stopped.

**Cause.** The fence leaves row locks, and no failed applier was restarted.

**Fix.** The leader ends a client session for whose row lock the applier waits, and restarts an applier that has failed with 1205 or 1213.

**Test.** `test/repro/regression/open_source_transaction_ends_rollback.py`.

**Cost.** Such a client loses its connection.

<a id="oversized-row-stops-reverse-stream"></a>

# The cluster accepted rows that the old source cannot store

Found by an independent model's test (`oversized_row_stops_reverse_stream.py`).

**Symptom.** The reverse stream stopped with 1118 or 1114.

**Cause.** No write checked the limits of the source's engines.

**Fix.** While the source follows, a write measures the InnoDB record for the source's page size, and a commit bounds the rows of a MEMORY table. ARCHIVE tables accept only inserts.

**Siblings and limits.** The test finds the same byte limit as MySQL in three row formats. COMPRESSED tables are measured as DYNAMIC ones. The MEMORY limit is a slightly low estimate.

**Test.** `test/repro/regression/oversized_row_stops_reverse_stream.py`.

**Cost.** A MEMORY table is counted once per leader, and again near its limit.

<a id="parent-renamed-on-cluster-loses-children-after-rollback"></a>

# The stream ran cascades that the source had detached

Found by a tester, on real processes.

**Symptom.** The source deleted a parent row and kept its children. The cluster deleted them, and the cutover succeeded.

**Cause.** After one ALTER TABLE renames and rebuilds a parent, InnoDB's cached foreign keys keep the old name. [The first fix](bugs-writes.md#renamed-parent-cascades-only-on-cluster) recognises that statement in the forward stream. It missed a statement from the cluster before a rollback, one before `migrate start`, one under `old_alter_table`, and a `recopy` without the repair.

**What failed.** Asking the source. On 8.0.21 and 8.4, SHOW CREATE TABLE, REFERENTIAL_CONSTRAINTS and INNODB_FOREIGN all have the new name. Only the error text of a refused INSERT has the old one, and the migration writes nothing on the source.

**Fix.**
- The cluster refuses that ALTER TABLE while the old source follows, where it would also make every new child row fail after a rollback. Two statements work.
- The first streamed transaction in which a foreign key's action changes a row commits a record (`stream/first_cascade.go`). It is part of the child's revision, so the child is compared again and the cutover refuses a difference. A recopy, or a rename or change of the parent, makes the next cascade a first one again.
- Before that first cascade commits, the stream asks the source whether it still has the child row and not its parent. If so, the child is copied again, and no read lacks the row.

**Remaining.** If the source has the parent row again by then, as after `REPLACE`, it looks like a healthy one whose application has inserted both rows again. Copying the child in that case would never end for such applications, since each copy makes the next cascade a first one.
Reads on the cluster then lack the children from the cascade until the recopy (`test/repro/open/answers/detached_cascade_is_served_until_recopy.py`).

**Test.** `TestDetachedCascadeRefusesTheCutover`.

**Cost.** One query for each first cascade. One more scan of a child for each foreign key whose first cascade follows the table's comparison. If that is just before a freeze, the scan is part of the freeze.

**Considered for the remainder.** Only the binlog up to the source's answer can tell a skipped cascade from a child that was inserted again. The stream would have to decode its whole backlog for each of the first cascades, and follow update cascades into the child's key. That was not built: it stalls healthy migrations, for a defect of the source that the cutover already refuses.

<a id="position-replica-skips-rollback-period"></a>

# A position replica skipped the source's writes

Found by an independent model's test (`position_replica_skips_rollback_period.py`).

**Symptom.** It lacked the rows from between a rollback and the next cutover, without an error.

**Cause.** The end of the binlog was the same before and after that period, so the server could not tell such a replica from a new one.

**Fix.** The second cutover logs an empty, flagged transaction, at which a dump by position gets 1236.

**Siblings and limits.** A rotation cannot mark the gap, because files are named by their first GTID and the last may be empty. Before the first cutover there is no marker: a connected replica gets 1236 at the source's next write, but one that reconnects later is not detected.

**Test.** `test/repro/regression/position_replica_skips_rollback_period.py`.

**Cost.** [Entry version 8](entry-version-8.md). One GTID.

<a id="prepared-xa-before-dump-escapes-cutover"></a>

# A recovered XA transaction committed after the cutover

**Found by** an independent model's test.

**Symptom.** The cluster never got its row.

**Cause.** With `Com_xa_start` at zero, the cutover relied on what the stream had seen.

**Fix.** It then waits until `XA RECOVER` is empty.

**Test.** `test/repro/regression/prepared_xa_before_dump_escapes_cutover.py`.

**Cost.** One query in the freeze.

<a id="promote-after-finish-ignores-running-source"></a>

# `promote` ignored a running source after `finish`

**Found by** an independent model's test.

**Symptom.** Both sides accepted writes.

**Cause.** The check was skipped without a password.

**Fix.** It always runs: a refused login also shows that the source answers.

**Test.** `test/repro/regression/promote_after_finish_ignores_running_source.py`.

**Cost.** None.

<a id="promote-drops-transactions-behind-ddl"></a>

# `promote` dropped transactions behind a slow one

Found by an independent model's test.

**Cause.** It took 250 ms without a commit for the end of the stream, although an index build or a large transaction was running.

**Fix.** It waits up to 15 s until the stream has applied the last transaction that it received, and is otherwise refused.

**Test.** `TestPromotionKeepsATransactionThatIsSlowToApply`.

**Cost.** That wait.

**What failed.** Waiting for the end of the connection refused the promotion of an idle cluster whose source was silent.

## Behind a statement that needs the source

**Cause.** A failed query ended the stream's connection, and with it the transactions that it had received. Besides `RENAME TABLE`, that affected each `CREATE TABLE`, some index DDL and grants, DDL with a time zone, and the periodic check of an initially empty binlog.

**Fix.** The connection keeps its transactions until the source answers (`stream/lost_source.go`). `promote --accept-differences` omits the queries that only check a statement. If the statement cannot be applied without an answer, the promotion is refused until `pause` discards it.

**Rejected.** Omitting the checks without that flag: a promotion that is then refused would leave an encrypted table unnoticed. Invalidating the table would lose all of its rows.

**Tests.** `TestPromotionKeepsTransactionsBehindDDLThatQueriesTheSource` replaces the script. `TestPromotionIsRefusedIfAReceivedStatementNeedsTheSource`.

**Limit.** Received transactions are in the leader's memory, so a leader change still loses them. So does a failed query within a transaction of several parts.

<a id="promote-drops-writes-behind-table-lock"></a>

# A promotion discarded transactions that waited for a table lock

**Found by** an independent model's test.

**Symptom.** `migrate promote` succeeded without 100 inserts that the leader had received.

**Cause.** The stream now waits for `LOCK TABLES` on the cluster, and a promotion ends the stream.

**Fix.** The promotion waits while the stream advances, and is refused, with the holder's ID, while a lock blocks it.

**Test.** `TestPromotionKeepsTransactionsThatWaitForATableLock`.

**Cost.** A quarter of a second for each promotion.

<a id="promote-keeps-old-external-fence"></a>

# `promote` kept an old external fence

**Found by** an independent model's test.

**Symptom.** A source that returned was never fenced.

**Cause.** The record still said that the fence was the operator's.

**Fix.** `promote` clears that.

**Test.** `test/repro/regression/promote_keeps_old_external_fence.py`.

**Cost.** None.

<a id="promote-reissues-auto-increment"></a>

# A promoted cluster reissued AUTO_INCREMENT values

Found by an independent model's test.

**Cause.** A batch of the stream merges the insert and the delete of a row, and the counter advanced only from the remaining rows. A cutover reads the source's counters, but `promote` cannot.

**Fix.** The stream records the value of each after image, as a replay already did, also of a minimal one.

**Test.** `TestPromotionKeepsTheCounterOfDeletedRows`.

**Cost.** One more decoding of each such row; not measured. At first each batch also repeated all earlier counters, for which a tester measured 34% more CPU with 3,000 tables.

<a id="refill-overflows-memory-table"></a>

# A refill stopped the reverse stream at a full MEMORY table

**Found by** an independent model's test of [the refill](bugs-cutover.md#rollback-loses-memory-rows-after-restart).

**Symptom.** The applier stopped with error 1114, and the source got no later write.

**Cause.** The table was created under a larger session `max_heap_table_size`. A restart gives it the global one.

**Fix.** The leader [raises that limit](bugs-cutover.md#large-memory-table-is-not-refilled), and skips the table if its account may not.

**Test.** `TestRefillRaisesTheHeapLimitForALargeTable`.

**Cost.** None.

<a id="refill-zeroes-invalid-date"></a>

# The refill zeroed an invalid date

Found by an independent model's test.

**Cause.** MySQL copies a MEMORY table for the `ALTER TABLE` that restores its counter, and that ran without `ALLOW_INVALID_DATES`.

**Fix.** It has that mode.

**Test.** `TestRollbackRefillsMemoryTablesAfterARestart`.

<a id="relaxed-source-restart-ends-rollback"></a>

# A restart of a relaxed source ruled out the rollback

**Found by** an independent model's test.

**Symptom.** After a lag, a password change and a clean restart, every rollback was refused.

**Cause.** Nothing compared accounts, so a possible loss counted as a permanent failure.

**Fix.** A relaxed source can no longer lose commits; see [bugs-queries.md#relaxed-source-loses-rows-at-power-loss](bugs-queries.md#relaxed-source-loses-rows-at-power-loss). If its operator has turned off the redo syncs, the rollback compares passwords, locks, grants and roles.

**Failed.** Comparing the text of `SHOW GRANTS` reported `GRANT ALL ON *.*` as a difference.

**Test.** `test/repro/regression/relaxed_source_restart_ends_rollback.py`, `TestRestartOfASourceWithoutSyncsRequiresEqualAccounts`.

**Cost.** None.

<a id="removed-node-serves-old-source"></a>

# A removed node served the old source

Found by an independent model's test.

The leader looked for undrained sessions only if a current member did not answer. It now always does once the proxy has been used, which adds
one query to the freeze. See [the shared cause](bugs-proxy.md#proxy-stale-read-after-missed-rollback).

**Test.** `test/repro/regression/removed_node_serves_old_source.py`, which fails on 443ddc7.

<a id="renumbering-corrupts-old-source"></a>

# Numbering rows gave other ids on a replica

Found by an independent model's test (`renumbering_corrupts_old_source.py`).

**Symptom.** After a rolled-back insert, ALTER TABLE numbered the rows from another counter on the old source.

**Cause.** The logged statement carried neither the counter nor the order of the rows.

**Fix.** It now has the AUTO_INCREMENT option. A partitioned table is numbered by partition, as in MySQL, and a comment tells a replay so. A table outside InnoDB is logged with ORDER BY its key.

**Siblings and limits.** KEY partitions, subpartitions, an existing column of a partitioned table, and a simultaneous change to InnoDB get 1235. An ordinary replica still numbers a keyless table in its own physical order, as a replica of MySQL does; that is refused while the old source follows. Logging all rows again was rejected, because it needs a TRUNCATE that readers of the binlog would see. Existing binlogs lack the counter.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "numbering").

**Cost.** One more scan of a partitioned table.

<a id="resumed-rollback-repeats-event"></a>

# A resumed rollback ran one-time events twice

Found by an independent model's fault run.

**Symptom.** The source restarted after a rollback had enabled its events, and before that had ended. Six of twelve one-time events committed twice there.

**Cause.** The restart ran them. The leader then gave them the cluster's status again, and MySQL may repeat a completed event that is enabled, depending on its position in the queue. One event alone did not show it.

**Fix.** An event whose `LAST_EXECUTED` on the source leaves no later time stays disabled. An abort enables only `REPLICA_SIDE_DISABLED` events, so it is not affected.

**Test.** `TestResumedRollbackDoesNotEnableAnEventThatTheSourceHasCompleted`. **Cost.** None.

<a id="rollback-changes-event-character-set"></a>

# A rollback changed the character sets of events

**Found by** an independent model's test of the fix of [bugs-accounts.md#event-runs-on-restarted-source](bugs-accounts.md#event-runs-on-restarted-source), which caused it.

**Symptom.** After a rollback, an event from a latin1 client failed at each run, and others compared text under another collation.

**Cause.** Any `ALTER EVENT` stores the session's character set and collation and the database's present collation, but keeps the body's bytes. That fix altered every enabled event twice.

**Fix.** Both statements now run in a session of the source that has the event's character set and collation. An event whose database collation would change is not disabled, and so belongs to the open part of that bug.

**Siblings.** The rollback had always changed the collation of events that were created on the cluster; it no longer does.

**Test.** `TestRollbackKeepsTheCharacterSetsOfEvents`.

**Cost.** The statements that a rollback prints for the operator start with a `SET`.

<a id="rollback-changes-generated-column"></a>

# A replica computed generated columns in its own time zone

Found by an independent model's test (`rollback_changes_generated_column.py`).

**Symptom.** A rollback changed DATE(timestamp_column), or a check stopped the source.

**Cause.** BEGIN carried no session settings.

**Fix.** Each row of a table with expressions records its writer's zone and sql_mode. BEGIN carries the first, and a SAVEPOINT each change. [The zone is one that reproduces the row](bugs-cutover.md#delete-in-other-zone-stops-reverse-stream).

**Siblings.** [Zero dates, and table copies](bugs-binlog.md#replica-stores-other-generated-values).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "session settings of rows"), and `mysql57_follows_row_settings.py`.

**Cost.** [Entry version 8](entry-version-8.md).

<a id="rollback-changes-stored-quotient"></a>

# A rollback changed a stored quotient

Found by an independent model's test (`rollback_changes_stored_quotient.py`).

**Symptom.** The value lost the digits of the session's div_precision_increment.

**Cause.** A binlog cannot carry that setting.

**Fix.** While the old source follows, a write or DDL that computes a quotient under another value than the source's gets 1235.

**Siblings and limits.** The same holds for EXTRACT(WEEK) and default_week_format, and after SET GLOBAL. Other replicas compute under their own values, as replicas of MySQL do.

**Test.** `test/repro/regression/rollback_changes_stored_quotient.py`.

**Cost.** None measured.

<a id="rollback-hangs-without-log-replica-updates"></a>

# A comparison hung without `log_replica_updates`

**Found by** an independent model's test.

**Symptom.** Every rollback after an `ALTER TABLE` timed out.

**Cause.** The comparison watched the source's binlog for DDL, and waited for transactions that it never logged.

**Fix.** For such a source it ignores the cluster's GTIDs, and detects their DDL in the cluster's catalog.

**Test.** `test/repro/regression/rollback_hangs_without_log_replica_updates.py`.

**Cost.** None.

<a id="rollback-ignores-failed-applier"></a>

# A rollback trusted GTIDs whose rows the old source lacked

**Found by** an independent model's test.

**Symptom.** The rollback exited with 0 without the InnoDB rows of a transaction that had also written a MyISAM table. A leader change before the rollback had the same effect.

**Cause.** The applier recorded the GTID with the MyISAM row and then failed. The rollback looked only at the lag, and each restart of the channel erased the error.

**Fix.** Every reading of the channel, and every step that starts its applier, first records an applier error as a request to compare all tables. So does any restart of the source, which shows in its start time. A record of an earlier release has no start time, and causes one comparison. The rollback measures the stream again before its comparison. With tables outside InnoDB it also restarts the applier in the freeze, because the error can follow the GTID.

**Siblings.** Comparisons and the tuning of a lagging source also restarted the applier, and now record its error. An error that an administrator skips before any leader has read it, which happens twice a second, stays unseen.

**Test.** `test/repro/regression/rollback_ignores_failed_applier.py`, `TestRollbackComparesRowsAfterAnApplierError`.

**Cost.** After a restart, an applier error or an upgrade, a rollback waits for one scan of all tables, which starts in the background.

<a id="rollback-keeps-leftover-fence"></a>

# A rollback kept a leftover fence

**Found by** an independent model's test.

**Symptom.** Both sides stayed read-only.

**Cause.** The next cutover took the fence of an abandoned attempt for the operator's setting.

**Fix.** The record marks the leftover, and the next attempt inherits the original settings, the scheduler's too. A rollback also says if the source was read-only before.

**Test.** `test/repro/regression/rollback_keeps_leftover_fence.py`.

**Cost.** None.

<a id="rollback-loses-memory-rows-after-restart"></a>

# A rollback lost MEMORY rows after a restart of the old source

**Found by** an independent model's test.

**Symptom.** The rollback succeeded without acknowledged rows of a MEMORY table.

**Cause.** Only the restart of a relaxed source caused a comparison.

**Fix.** Any restart does; see [bugs-cutover.md#rollback-ignores-failed-applier](bugs-cutover.md#rollback-ignores-failed-applier). By itself that refused the rollback, which an independent model's review judged a weaker promise.
So the cluster now logs each MEMORY table again, as one transaction with a `TRUNCATE` and its rows. The stream is the only route that passes the fence and fires no trigger.

- The backlog may update lost rows, so the applier is `IDEMPOTENT` until it has the refill. All tables are compared afterward.
- MySQL logs its own `TRUNCATE` when it first opens such a table. The cluster would apply that after the rollback, so it records those GTIDs and skips them.
- MySQL 5.7.20 gives that statement the applier's GTID, and logs the rows without one. No stream can pass them, so the leader starts a new binlog file.

**Wrong at first.** A table whose engine came from `default_storage_engine` got its `TRUNCATE` without its rows. The comparison refused that rollback.

**Not covered.** While a member runs an earlier release, there is no refill, and the rollback is refused. A MyISAM table that a crash has damaged is refused too.

**Test.** `TestRollbackRefillsMemoryTablesAfterARestart`.

**Cost.** The table's writers wait while it is read. Other readers of the cluster's binlog see the `TRUNCATE` and the inserts. A restart during the freeze aborts that attempt.

<a id="rollback-makes-retained-binlog-unreadable"></a>

# A rollback made the binlog unreadable for a replay

Found by an independent model's test (`rollback_makes_retained_binlog_unreadable.py`).

**Symptom.** Retained transactions were reported as purged.

**Cause.** A rollback adds the cluster's GTIDs to the upstream set, and any missing upstream GTID ended a dump.

**Fix.** Each cutover records the upstream set. A reader that has it gets the binlog up to the rollback, and then 1236.

**Siblings and limits.** A second cutover, or a first one by an earlier release, needed [another record](bugs-recovery.md#replay-before-rollback-is-refused).

**Test.** `test/repro/regression/rollback_makes_retained_binlog_unreadable.py`.

**Cost.** None measured.

<a id="rollback-outlasts-timeout"></a>

# `rollback --timeout 15s` took 30 s (not a bug)

Noted by an independent model's fault run, and settled by reading.

The wait for the source, the comparisons and the freeze each have `--timeout`, as in 443ddc7. Writes stop only during the last. docs/guide/cutover-and-rollback.md now says so.

<a id="rounded-invalid-date-stops-old-source"></a>

# Zero and invalid dates stopped or changed the old source

Found by an independent model's test (`rounded_invalid_date_stops_old_source.py`). A comparison of the cluster and its old source then covered inserts, updates and deletes of five dates in three modes, with 18 generated columns, each stored and indexed.

| Symptom | Cause | Fix |
|---|---|---|
| `2020-02-31 23:59:59.7` became a day in March, and zero in MySQL. Deleting the keyless row stopped the old source. | The carry of a fraction normalized the date. | It fails for every invalid date, as in MySQL. |
| The delete of a keyless row was logged in the wrong mode. | The search for its writer's mode changed one group of modes at a time. | It tries each combination, and remembers 32 results. After 64 consecutive failures it searches for one row in 64. |
| `STR_TO_DATE`, or a copy such as `AS (day)`, had another value after a rollback. | MySQL caches the date modes of the first, and the validation of the second, in each open table. | Until `finish`, a row whose value could depend on that cache gets 1235. Other rows are logged without zero-date modes that only their session has. |

**Rejected.** Refusing every zero `STR_TO_DATE` would break applications whose global mode allows it. Trusting the global mode alone is wrong too, because the migration's own readers open the table in a permissive one.

**Remaining.** No event controls that cache, so a session with a third mode can still make a replica store another value. [A rollback compares such rows](source-table-cache.md#the-old-source-after-a-cutover).

**Tests.** `TestOldSourceAppliesRowsWithZeroAndInvalidDates` in test/migration, and rounded_invalid_dates.txt in internal/sql/engine/testdata.

**Cost.** Until `finish`, an expression with `STR_TO_DATE` is evaluated four more times for each image.

<a id="row-lock-lost-at-switch-is-silent"></a>

# A read-only commit hid a row lock that a switch had ended

Found by an independent model's test.

A transaction locked a row, a cutover or rollback moved the writes, and its first plain read then showed half of a transfer that involved that row. Only locking reads and commits with changes checked for a switch.

**Fix.** So does each new snapshot of a transaction with locks. An earlier snapshot stays consistent with them.

**Cost.** Error 1213 even if no locked row has changed.

**Test.** `TestSnapshotAfterASwitchEndsATransactionWithRowLocks`.

<a id="second-cutover-skips-memory-table"></a>

# A cutover relied on an old comparison of a MEMORY table

**Found by** an independent model's test.

**Symptom.** After a restart of the source, a second cutover succeeded with rows that the source no longer had.

**Cause.** An equal comparison counted until the next DDL, although a restart changes such a table without a binlog event. Only an aborted cutover discarded it, and only if the catalog named the engine.

**Fix.** Each freeze of a cutover asks the source for its tables outside InnoDB, and compares them. Before that, the cutover opens the MEMORY tables, so that MySQL logs their loss and the stream applies it.

**Test.** `TestEachCutoverComparesTablesOutsideInnoDB`, also with MyISAM.

**Cost.** Two queries in the freeze, and one commit if such a table was compared before.

<a id="second-cutover-stops-database-workers"></a>

# A second cutover stopped per-database workers

Found by an independent model's test (`second_cutover_stops_database_workers.py`).

**Symptom.** The old source stopped with error 1755, and every rollback was refused.

**Cause.** The [gap marker](bugs-cutover.md#position-replica-skips-rollback-period) ended with an XID event, which that scheduler accepts only after a table.

**Fix.** It ends with a `COMMIT` query, as MySQL's empty transactions do.

**Test.** `test/repro/regression/second_cutover_stops_database_workers.py`.

**Cost.** The marker is longer. No release wrote the earlier form.

<a id="slow-syncs-stall-rollback"></a>

# With slow syncs, a rollback to MySQL 8 took minutes

Found by `TestMySQLTakeoverAndRollbackUnderFaults` with 8 ms added to each sync of MySQL: seed 1 reached its limit of 6 minutes.

**Cause.** A relaxed source still syncs its redo log for each group of commits, and four workers make small groups.

**Fix.** It gets 32 workers. That run then passed in 248 s. In two alternating runs on a busy host, a backlog of inserts drained at 740 and 785 tx/s instead of 142 and 148; without the added delay, at 1,993 and 1,821 instead of 628 and 909.

**Test.** `TestLaggingSourceIsRelaxedUntilRollbackOrFinish`.

**Cost.** More threads on a source that lags. One that the operator has limited to one worker keeps that.

<a id="source-transaction-survives-cutover-and-rollback"></a>

# A transaction on the source outlived a cutover and a rollback

Found by an independent model's test.

**Symptom.** A client locked a row on the source and read a balance. After the cutover, another took that lock on the cluster and added 50. After the rollback, the first committed, and the 50 were gone.

**Cause.** `super_read_only` refuses a commit only while it is on. Nothing ended such a transaction unless it blocked the applier.

**Fix.** Before its freeze, a rollback ends each session of the source that holds an InnoDB lock or a named lock. It is refused if the account may not. MySQL grants no exclusive row lock under the fence, so none can appear afterward. A plain snapshot stays.

**What failed.** MySQL 5.7.20 returns no rows for `IN (SELECT ... FROM INNODB_TRX)`, so the leader joins the lists itself. A tester then found two gaps: a waiter got the named lock of the ended session, and a source without `performance_schema` showed no holder. The check now runs again in the freeze, and falls back to `INNODB_TRX` (`TestRollbackEndsANamedLockThatIsTakenAfterItsChecks`, `TestRollbackEndsLockHoldersWithoutThePerformanceSchema`).

**Named locks** that a source does not show are covered in [named-locks-at-a-switch.md](named-locks-at-a-switch.md).

**Test.** `TestRollbackEndsSourceSessionsWhoseLocksTheClusterIgnored`. **Cost.** Two queries before the freeze and two in it, and 120 ms on MySQL 5.7.

<a id="stale-truncate-empties-table-after-rollback"></a>

# An implicit TRUNCATE emptied a later table after a rollback

**Found by** an independent model's test.

**Symptom.** The following cluster served an InnoDB table as empty, which had replaced a MEMORY table while the old source was down.

**Cause.** The source logged the loss of the MEMORY table's rows as its own transaction. The [refill](bugs-cutover.md#rollback-loses-memory-rows-after-restart) recognized that only for tables that still existed.

**Fix.** Each new session of the leader looks for such transactions, and also recognizes them by MySQL's comment.

**Test.** `TestTruncationOfAReplacedMemoryTableIsNotAppliedAfterARollback`.

**Cost.** None.

<a id="stopped-channel-bypasses-fence"></a>

# A stopped channel wrote through the fence

**Found by** an independent model's test.

**Symptom.** MySQL started it at a restart.

**Cause.** The cutover refused only running appliers.

**Fix.** It refuses any foreign channel, unless the fence is external and the channel is stopped. After a promotion or an earlier release's cutover, the leader stops such appliers when it connects.

**Test.** `test/repro/regression/stopped_channel_bypasses_fence.py`.

**Cost.** A promoted replica needs `RESET REPLICA ALL` before the cutover.

<a id="table-lock-survives-rollback"></a>

# A table lock survived a rollback

Found by an independent model's test.

[The check of write authority](bugs-cutover.md#transaction-survives-rollback) covered transactions but not LOCK TABLES, whose holder then wrote back a stale balance.
The session now notes its period too, and loses its locks with 1152.

**Test.** `test/repro/regression/table_lock_survives_rollback.py`, which fails on 443ddc7.

<a id="top-level-external-fence-skips-fence"></a>

# A top-level `external-fence` skipped the fence

**Found by** an independent model's test.

**Symptom.** A key meant for `promote` applied to `cutover`, and both sides accepted writes.

**Cause.** Only `promote` required its confirmations in its own table.

**Fix.** `cutover` does so for `external-fence` and `source-restarts-read-only`.

**Test.** `test/repro/regression/top_level_external_fence_skips_fence.py`.

**Cost.** Such keys must move to `[migrate.cutover]`.

<a id="transaction-survives-rollback"></a>

# A transaction survived a rollback and a second cutover

Found by an independent model's test.

**Symptom.** The late COMMIT stored stale row images over the source's acknowledged writes, and broke a unique key.

**Cause.** The stream takes no locks, and a commit checked only the gate's present mode.

**Fix.** The epoch keeps a chain of `GatePeriod`s. A transaction notes the period of its first lock on each table. Each later lock, and the
submission under the epoch's mutex, fail with 1213 if `AcceptsUpstream` of that database has changed since. The check travels in the
context, so large transactions and every commit of a schema change pass through it. Databases outside the migration, and a rollback that
is aborted before the source is unfenced, are unaffected.

**Siblings.** Shared locks, spilled transactions and all DDL on tables, including partition DDL and ADD UNIQUE.

**Cost.** One more cause of 1213. No format changes.

**Test.** `test/repro/regression/transaction_survives_rollback.py`, which fails on 443ddc7.

<a id="unchecked-syntax-stops-old-source"></a>

# A program that MySQL rejects can stop the old source (open)

Found by an independent model's list of promises.

**Cause.** The cluster has the old source parse each view and stored program, and accepts it unchecked if that server does not answer.

**Why it stays.** A refusal would block such DDL for as long as the old source is down, and skipping the statement there would lose an acknowledged object.

**Narrowed.** Every keyword was tried as a name, and 3,000 mutated program bodies, on the cluster and on MySQL 8.4. All differences were reserved words. MySQL 8.4 reserves MANUAL, PARALLEL, QUALIFY and TABLESAMPLE, but the cluster recorded such words only for MySQL 9. Table definitions never reach the source's parser, so those were accepted even while it ran. The leader now probes these words when it starts the reverse stream, and refuses them without the source (`test/repro/regression/reserved_word_stops_old_source.py`). That costs six queries.

A new stored program with a reserved word as a parameter, variable or label now gets error 1064, as in MySQL. Stored definitions still parse, since MySQL 5.7 reserves fewer words.

**Still accepted.** CUBE or an interval unit as an alias.

**Test.** `test/repro/regression/unchecked_syntax_stops_old_source.py`.

<a id="unfenced-events-write-on-restarted-source"></a>

# Further events ran at a restart of the old source

**Found by** an independent model's test.

**Symptom.** The fenced source committed the run of an excluded event, of one in an unmigrated database, or of one whose scheduler was off only by `SET GLOBAL`.

**Cause.** The fix of [bugs-accounts.md#event-runs-on-restarted-source](bugs-accounts.md#event-runs-on-restarted-source) covered only the events that the cluster takes over.

**Fix.** Excluded events are disabled too. For the others, the migrated databases become read-only. If the account or the version rules that out, the cutover continues, since such an event may never write there.

**Test.** `TestExcludedEventIsDisabledOnTheOldSourceUntilARollback`, `TestEventOfAnotherDatabaseGetsASchemaFence`.

**Cost.** That fence ends the sessions that keep a migrated table in use.

<a id="upstream-sessions-survive-cutover"></a>

# Sessions on the built-in upstream survived the cutover

Found by an independent model's test.

The upstream showed no connection attributes, so all sessions of the migration's account counted as the migration's. It now keeps the proxy's attribute, and
lists such sessions for `TRANSLOAD PROXIED SESSIONS`. An upstream of an earlier release keeps the bug until it is upgraded.

**Test.** `test/repro/regression/upstream_sessions_survive_cutover.py`, which fails on 443ddc7.

<a id="view-syntax-stops-reverse-stream"></a>

# Syntax that only the cluster accepts stopped the old source

Found by an independent model's test (`view_syntax_stops_reverse_stream.py`).

**Symptom.** So did a named zone without zone tables there.

**Cause.** Nothing asked the source.

**Fix.** The source parses each view and stored program with STATEMENT_DIGEST, which executes nothing. Whether it has zone tables is read when the stream starts.

**Siblings and limits.** A source that does not answer in 3 s refuses nothing. With `information_schema` as the default database, valid triggers failed to parse, so it is `mysql`.

**Test.** `test/repro/regression/view_syntax_stops_reverse_stream.py`.

**Cost.** One connection to the source for each such statement until `finish`.

<a id="write-in-freeze-uses-stale-read"></a>

# A write in the freeze committed what it had read before

Found by an independent model's test.

`INSERT ... SELECT` got its shared locks while the stream still wrote, and waited only for its first exclusive one. Locks of every mode now
wait for the end of the freeze, which delays locking reads by that time. See [the shared cause](bugs-cutover.md#transaction-survives-rollback).

**Test.** `test/repro/regression/write_in_freeze_uses_stale_read.py`, which fails on 443ddc7.

<a id="zone-missing-on-source-stops-reverse-stream"></a>

# A zone that the source had not loaded stopped it

Found by an independent model's test of an earlier fix (`zone_missing_on_source_stops_reverse_stream.py`).

Any loaded zone counted as all of them. The scope record now lists the names of a partial set, and rows rarely need one. [The logged zone must reproduce the row](bugs-cutover.md#delete-in-other-zone-stops-reverse-stream).

**Test.** `test/repro/regression/zone_missing_on_source_stops_reverse_stream.py`.
