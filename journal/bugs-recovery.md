<a id="backup-after-delta-keeps-source-password"></a>

# A backup kept the source's password

Found by an independent model's test (`backup_after_delta_keeps_source_password.py`).

**Symptom.** An sstable had it after `finish`.

**Cause.** A delta snapshot's patch has metadata and rows in one file, which an excision only hides.

**Fix.** The backup's checkpoint also rewrites the rows of such files, which covers existing ones.

**Test.** `test/repro/regression/backup_after_delta_keeps_source_password.py`.

**Cost.** Each backup rewrites that key range until a compaction has split the file.

<a id="backup-ends-at-dropped-handshake"></a>

# A connection that dropped during its handshake ended a backup

`TestBackupSurvivesDroppedConnections` failed once on a busy host with "bad connection". That is an unexported error of the driver, which `isConnectionFailure` did not know. It is now retried. No test forces that timing.

<a id="backup-in-data-directory-is-deleted"></a>

# A restart deleted backups under DATA_DIR/backup

Found by an independent model's test (`backup_in_data_directory_is_deleted.py`).

**Symptom.** A confirmed backup was gone after a restart.

**Cause.** The node removed the whole directory of its checkpoints.

**Fix.** It removes only entries that are named like its checkpoints.

**Siblings and limits.** The node's other directories, such as `spill`, are still its own.

**Test.** `test/repro/regression/backup_in_data_directory_is_deleted.py`.

**Cost.** None measured.

<a id="recover-completes-unfinished-rollback"></a>

# A recovery made an unfinished rollback look complete

**Found by** an independent model's test.

**Symptom.** `rollback` exited with 0 while the source lacked a row, and `abort --discard` then dropped its only copy.

**Cause.** The restore set the phase `rolled_back` without a drain.

**Fix.** The record says that the rollback is unfinished, and both commands refuse until `resume` has checked the source's position. `promote` accepts a source that answers in that state if it is fenced.

**Test.** `test/repro/regression/recover_completes_unfinished_rollback.py`.

**Cost.** None.

<a id="recover-disables-proxy-and-serves-stale-rows"></a>

# Proxied applications read a paused copy after a recovery

Found by an independent model's test.

`recover` and `restore` disabled the proxy and paused the stream, so applications silently read rows that lacked their acknowledged writes. Keeping the proxy on would let a restored copy use the source unasked. It is now suspended: its accounts get 1290, which names the two commands that end the suspension.

**Test.** `test/repro/regression/recover_disables_proxy_and_serves_stale_rows.py`. **Cost.** One command for the operator, and an optional field in the migration's record.

<a id="recover-ends-rollback-and-leaves-channel"></a>

# `finish` left the channel after a recovery

**Found by** an independent model's test.

**Symptom.** It exited with 0, and the old source kept the channel.

**Cause.** A recovered cluster counts as restored, and forgot that the channel existed.

**Fix.** The record keeps the pending cleanup, with the source's original settings, and `finish` runs it. A channel that still receives follows the original of a backup, and stays. A rollback remains impossible after a recovery.

**Test.** `test/repro/regression/recover_ends_rollback_and_leaves_channel.py`.

**Cost.** None.

<a id="recover-rule-picks-deposed-leader"></a>

# The rule for `recover` ignored terms

Found by an independent model's test.

The highest log index could be that of a deposed leader. `status` now shows the term of the last entry, and the rule compares that first.

**Test.** `test/repro/regression/recover_rule_picks_deposed_leader.py`.

<a id="recover-rule-picks-node-without-files"></a>

# The rule for `recover` counted entries without their files

Found by an independent model's test.

`recover` drops the log from the first entry that lacks a bulk file. A node's own status now ends its log at the same entry.

**Test.** `test/repro/regression/recover_rule_picks_node_without_files.py`.

<a id="recovered-rollback-leaves-events-disabled"></a>

# Events ran on neither side after a recovery during a rollback

**Found by** an independent model's test.

**Symptom.** The operator lifted the fence as `migrate rollback` said, and the source's events and scheduler stayed off.

**Cause.** A recovered cluster does not change the source, and its remedy named only the fence.

**Fix.** The remedy also has the statements for the events and the scheduler. The leader does not run them, because the original of a backup may have cut over again.

**Test.** `test/repro/regression/recovered_rollback_leaves_events_disabled.py`.

**Cost.** None.

<a id="refill-resets-counter-in-replay"></a>

# A refill reset AUTO_INCREMENT in a replay

**Found by** an independent model's test of [the refill](bugs-cutover.md#rollback-loses-memory-rows-after-restart).

**Symptom.** A point-in-time recovery reissued the IDs of deleted rows of a MEMORY table.

**Cause.** Readers of the binlog execute the refill's `TRUNCATE`, which the cluster does not.

**Fix.** An `ALTER TABLE ... AUTO_INCREMENT` follows the rows.

**Test.** `TestRollbackRefillsMemoryTablesAfterARestart` checks the old source's counter.

**Cost.** MySQL copies the table once more.

<a id="replay-alters-create-select-definition"></a>

# A replay changed the definition of CREATE TABLE ... SELECT

Found by an independent model's test (`replay_alters_create_select_definition.py`).

**Symptom.** TIMESTAMP columns, backslashes and the counter differed.

**Cause.** The generated definition was logged with the session's settings and no counter.

**Fix.** It is logged with the settings for which it is written, and with the counter. So is LIKE of a temporary table.

**Test.** `test/repro/regression/replay_alters_create_select_definition.py`.

**Cost.** None measured.

<a id="replay-before-rollback-is-refused"></a>

# A second cutover made an earlier target unreachable

Found by an independent model's test (`replay_before_rollback_is_refused.py`) of [an earlier fix](bugs-cutover.md#rollback-makes-retained-binlog-unreadable).

**Symptom.** `--stop-before-gtid` of a transaction before a rollback reports a gap.

**Cause.** After the next cutover, the server no longer knows which of the source's transactions follow that rollback, and refuses the dump at its start.

**Tried and undone.** The replay requested the binlog as if it had them, and failed at a [gap marker](bugs-cutover.md#position-replica-skips-rollback-period). But the next cutover writes that marker, and clients can commit in unmigrated databases before it. An independent model's test showed a replay that silently lacked the source's row, which is worse than the refusal.

**Fix.** Each rollback stores a record with the last own GTID number and the upstream set. A reader that has that set gets the binlog up to that number, and then 1236. A rollback by an earlier release has no record.

**Siblings.** A discard empties the upstream set, so a replay took the original cluster for a diverged one; it now requires only the transactions of its plan (`test/repro/regression/replay_before_discard_is_refused.py`). A stop time between the last commit and the rollback was rejected too. A record now has the time of the rollback, and error 1236 names it to a reader that has every earlier change (`test/repro/regression/replay_to_time_before_rollback_is_refused.py`).

**Cost.** One small record for each rollback.

**Tests.** `test/repro/regression/replay_before_rollback_is_refused.py` and `test/repro/regression/replay_skips_source_writes_before_marker.py`.

<a id="replay-changes-automatic-routine-grants"></a>

# A replay changed automatic routine grants

Found by an independent model's test (`replay_changes_automatic_routine_grants.py`).

**Symptom.** A restored account had a grant that the original lacked.

**Cause.** The replay decided again, without the session's roles.

**Fix.** The binlog names the creator only if it got the grant. A MySQL replica still decides by itself.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="replay-computes-zero-dates-differently"></a>

# A replay computed zero dates differently

Found by an independent model's test (`replay_computes_zero_dates_differently.py`).

**Symptom.** A new stored column was NULL on the cluster and zero after a replay.

**Cause.** The logged sql_mode omits NO_ZERO_DATE, so that MySQL can copy tables with zero dates.

**Fix.** The statement evaluates stored expressions in both modes, and fails with 1292 where they differ.

**Siblings and limits.** Logging the true mode would stop a replica at any zero date in the table.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "session settings of schema changes").

**Cost.** Such expressions are evaluated twice.

<a id="replay-forgets-password-history"></a>

# A replay kept no password history

Found by an independent model's test (`replay_forgets_password_history.py`).

**Symptom.** The restored cluster accepted an earlier password.

**Cause.** The replay had no global password policy.

**Fix.** It uses the backup's policy.

**Test.** `test/repro/regression/replay_forgets_password_history.py`.

**Cost.** None measured.

<a id="replay-grants-despite-automatic-sp-privileges-off"></a>

# A replay granted despite automatic_sp_privileges=OFF

Found by an independent model's test (`replay_grants_despite_automatic_sp_privileges_off.py`).

**Symptom.** A restored account had a grant that the original lacked.

**Cause.** [The binlog named the creator](bugs-recovery.md#replay-changes-automatic-routine-grants) although the variable had prevented the grant.

**Fix.** It names the creator only if the accounts changed.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="replay-ignores-session-expression-settings"></a>

# A replay ignored the session's week format and division scale

Found by an independent model's test (`replay_ignores_session_expression_settings.py`).

**Symptom.** Stored values and a definition differed.

**Cause.** The binlog carries neither, and the refusal held only while the old source followed.

**Fix.** WEEK is logged with its mode. Storing a quotient or EXTRACT(WEEK) in existing rows under a session's override always gets 1235.

**Siblings and limits.** A replay also took the logged root@localhost for the definer; a comment now marks it (`global_settings_differ_from_old_source.py`).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "session settings of schema changes").

**Cost.** None measured.

**Global values** were still read at the time of the replay: after `SET GLOBAL`, a stored quotient had 9 digits instead of 18. The logged statement now starts with a comment that has the three settings.
A new status variable would need a new entry format, and the reader of earlier releases rejects an unknown one. A MySQL replica ignores the comment, and uses its own values as it does behind MySQL.
The test is `test/repro/regression/replay_renumbers_keyless_rows.py`.

<a id="replay-includes-ddl-committed-after-stop-time"></a>

# A replay included DDL that committed after its stop time

Found by an independent model's test (`replay_includes_ddl_committed_after_stop_time.py`).

**Symptom.** A dropped column was missing.

**Cause.** The statement's NOW() was stored as its commit time.

**Fix.** They are separate fields.

**Test.** `test/repro/regression/replay_includes_ddl_committed_after_stop_time.py`.

**Cost.** [Entry version 8](entry-version-8.md).

<a id="replay-needs-privileges-of-default-root"></a>

# A replay needed root@'%'

Found by an independent model's test (`replay_needs_privileges_of_default_root.py`).

**Symptom.** It failed with 1227 at the first account statement.

**Cause.** It checked the privileges of that account.

**Fix.** A replayed statement has been checked already, and runs unrestricted.

**Test.** `test/repro/regression/replay_needs_privileges_of_default_root.py`.

**Cost.** None measured.

<a id="replay-numbers-rows-from-lower-counter"></a>

# A replay numbered rows from a lower counter

Found by an independent model's test (`replay_numbers_rows_from_lower_counter.py`).

**Symptom.** Every restored id was shifted.

**Cause.** The logged statement did not determine the numbers.

**Fix.** See [numbering](bugs-cutover.md#renumbering-corrupts-old-source).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "numbering").

**Cost.** None measured.

<a id="replay-refuses-numbering-of-partitioned-table"></a>

# A replay refused to number a partitioned table

Found by an independent model's test (`replay_refuses_numbering_of_partitioned_table.py`).

**Symptom.** It failed with 1235.

**Cause.** The logged statement did not determine the numbers.

**Fix.** See [numbering](bugs-cutover.md#renumbering-corrupts-old-source).

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "numbering").

**Cost.** None measured.

<a id="replay-renumbers-keyless-rows"></a>

# A replay numbered keyless rows in another order

Found by an independent model's test (`replay_renumbers_keyless_rows.py`).

**Symptom.** After ADD id AUTO_INCREMENT, restored rows had each other's ids.

**Cause.** Hidden row IDs follow the inserts on the cluster, and followed the commits in a replay.

**Fix.** An insert event carries its first row ID as extra data, which MySQL ignores, and the replay keeps it.

**Siblings and limits.** Binlogs of earlier releases lack the IDs.

**Identical rows.** A replay changed the first of them, whichever the client had changed. Updates and deletes now carry their IDs too. One event for each run of consecutive IDs, as for inserts,
would make a MySQL replica scan the table once for each scattered row. So an event lists distances and run lengths. The extra data that MySQL defines holds 255 bytes, which ends an event after 230 scattered rows at most,
and after about 115 if they are up to 4,000 IDs apart. Rows under about 70 bytes can therefore take more events, and replica scans, than before; that was not timed. An undefined type of extra data has no such limit, but other binlog readers may reject it.
All members must write the same bytes, so the leader requests the IDs with a flag in the entry, once every member supports it.

**Test.** `test/repro/regression/replay_renumbers_keyless_rows.py`.

**Cost.** [Entry version 8](entry-version-8.md).

<a id="replay-skips-second-load"></a>

# A replay skipped a second load

Found by an independent model's test (`replay_skips_second_load.py`).

**Symptom.** A replay across `abort --discard` and a new migration succeeded without the databases that the new load had added.

**Cause.** Only missing GTIDs of the source revealed a gap, and an idle source adds none.

**Fix.** A discard logs a [gap marker](bugs-cutover.md#position-replica-skips-rollback-period) if the cluster has stopped following before or has own transactions, and a replay refuses to pass any marker.

**Siblings.** A replica that follows by GTID [passed the marker](bugs-binlog.md#gtid-replica-passes-discard).

**Test.** `test/repro/regression/replay_skips_second_load.py`.

**Cost.** One GTID for such a discard.

<a id="replay-skips-source-writes-after-rollback"></a>

# A replay skipped the source's writes after a rollback

Found by an independent model's test of an earlier fix (`replay_skips_source_writes_after_rollback.py`).

[The earlier fix](bugs-cutover.md#rollback-makes-retained-binlog-unreadable) assumed that they follow the whole binlog, but unmigrated databases stay writable. A dump that lacks them now ends at the first transaction after the rollback.

**Cost.** Such a transaction is unreachable even if it preceded the source's first write.

**Test.** `test/repro/regression/replay_skips_source_writes_after_rollback.py`.

<a id="replay-stops-at-create-if-not-exists-select"></a>

# A replay stopped at CREATE TABLE IF NOT EXISTS ... SELECT

Found by an independent model's test (`replay_stops_at_create_if_not_exists_select.py`).

**Symptom.** No point after such a statement on an existing table could be recovered.

**Cause.** The binlog had its text with the query.

**Fix.** It is not logged, nor is the same form with LIKE of a temporary table. A replay skips the text in older binlogs.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "create table from a query").

**Cost.** None measured.

<a id="replay-uses-current-offset-of-named-zone"></a>

# DDL was logged with today's offset of a named zone

Found by an independent model's test (`replay_uses_current_offset_of_named_zone.py`).

**Symptom.** A TIMESTAMP filled from an expression was off by an hour for half of the year.

**Cause.** Only the text of the expression was examined.

**Fix.** A TIMESTAMP target needs the named zone too.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "session settings of schema changes").

**Cost.** None measured.

<a id="restore-on-one-member-stops-healthy-majority"></a>

# A restore on one member's machine stopped the healthy majority

Found by an independent model's test.

An operator refilled a lost disk from a backup. The restored node founded a successor of the cluster at a voter's address, so the other two stopped as survivors of a replaced cluster, and the backup was served without later writes. Since an earlier fix they stop even while they have a leader.

**Fix.** At its first start, before it answers any peer, a restored node asks its initial peers and the backup's members, and exits if a quorum of the original cluster runs with it as a voter. `restore` itself does not refuse, because a point-in-time recovery on a member's machine needs the original running. `recover` is unchanged, since it requires `--accept-data-loss`.

**In a partition.** A second test cut the restored node off at that start, and the majority stopped when they met. Now the restored node stops instead, if it is still the only voter, a quorum of the original runs, and one of those voters has run since before that start. Both sides evaluate this from durations that each node measures itself, so no clocks are compared. The node then loses its witness, so that a restart asks its peers before it serves.

| Rejected without a trial | Why |
|---|---|
| A majority with a leader ignores every restore | Old members that are started by mistake after an intended restore would elect a leader and serve, or stop the cluster that has the newer writes. |
| Both keep running | The member's SQL address would serve the backup indefinitely. |
| The restored node serves only after a peer has joined | A restore must work when the other machines are lost. |

**What remains.** Until they meet, the restored node serves the backup as a new cluster, since its inputs equal those of an intended restore. Its writes stay in its directory. The original still stops if other nodes have joined the restored one, or if all its running voters were started later: both are the documented replacement. Its directories stay whole.

**Cost.** Two optional fields in the identity file, and up to 2 s at the first start.

**Tests.** `test/repro/regression/restore_on_one_member_stops_healthy_majority.py`, `TestNodeRestoredInAPartitionStopsWhenItMeetsTheQuorum`, `TestQuorumThatStartsAfterARestoreStops`.

<a id="restored-cluster-polls-source"></a>

# A restored cluster polled the source

**Found by** an independent model's test.

**Symptom.** It sent ten queries a second.

**Cause.** The lag monitor also runs during a pause.

**Fix.** A restored record is marked as detached until `migrate resume`, and has no monitor.

**Test.** `test/repro/regression/restored_cluster_polls_source.py`.

**Cost.** None.

<a id="restored-cluster-proxies-writes-to-source"></a>

# A restored cluster proxied writes to the source

Found by an independent model's test (`restored_cluster_proxies_writes_to_source.py`).

**Symptom.** The first client of a restored node deleted rows on the original cluster's source.

**Cause.** Only the first leader disabled the proxy, and clients can log in before it is elected.

**Fix.** Each node suspends the proxy itself while its state has another cluster's ID, or the migration's record another server UUID.

**Siblings.** `recover` changes the ID in the same way.

**Test.** `test/repro/regression/restored_cluster_proxies_writes_to_source.py`.

**Cost.** One comparison of strings for each use of the route.

<a id="restored-cluster-repeats-event-time"></a>

# A restored cluster could repeat an event's time

**Found by** an independent model's reading of the code. It was not shown on real processes.

**Cause.** The first tick skipped the times before its own second, which the original may have run too.

**Fix.** A restored cluster skips that second as well.

**Test.** `TestDispatch`.

**Cost.** None.

<a id="restored-cluster-writes-to-old-source"></a>

# A restored cluster overwrote the old source

**Found by** an independent model's test.

**Symptom.** The old source followed a cluster that was restored at the same address.

**Cause.** The restore forgot the reverse stream, but kept its account.

**Fix.** It drops the account. Because the source can log in before that commit, a node also refuses that account's request for the binlog while the record belongs to another server UUID.

**Test.** `test/repro/regression/restored_cluster_writes_to_old_source.py`.

**Cost.** None.

**A race remained.** On a busy machine the test failed in one of six runs. The server UUID changes only with the restored cluster's first commit.
A source that reconnected before that commit passed the check, and then received the restored cluster's writes. A request for the binlog now waits
for the new identity. Delaying only that commit did not reproduce the loss: the dump must also begin after it. With two failpoints the test fails in five of five runs without the fix. The other reader of the record outside an epoch, the proxy, already checked the identity.

<a id="restored-cutover-disables-events"></a>

# A restored cluster took over disabled events

Found by an independent model's test.

**Symptom.** A cluster was lost after its cutover. Its backup from before that caught up from the old source and cut over, and no event ran.

**Cause.** The first cutover had disabled the source's events and scheduler without a binlog event. The backup had no record of that.

**Fix.** An event stays enabled if the cluster's copy is, the source's is `REPLICA_SIDE_DISABLED`, and the source is the same server and already fenced. The cluster then keeps its own `event_scheduler`. Only later times run, because the lost cluster may have run any earlier one.

**Test.** `test/repro/regression/restored_cutover_disables_events.py`. **Cost.** None.

<a id="stop-gtid-splits-commit"></a>

# A replay stopped inside a commit

Found by reading the change that gave a commit [several GTIDs](entry-version-8.md).

**Symptom.** `--stop-before-gtid` with the last GTID of an update of InnoDB and MyISAM tables restored only its MyISAM half.

**Cause.** The binlog did not show where a commit starts.

**Fix.** A flag marks each GTID event that continues a commit. The replay moves its target back to the first one. Equal commit times would not do, because two commits can share a microsecond.

**Siblings.** `CREATE TABLE ... SELECT` has the same flag. `--stop-before-time` was right, since the GTIDs of a commit have one time.

**Test.** `TestStopGTIDOmitsItsWholeCommit` in test/operations.

**Cost.** One more dump request for each GTID up to the target in its commit.

<a id="union-option-stops-replay"></a>

# The UNION option stopped a replay

Found by an independent model's test (`union_option_stops_replay.py`).

**Symptom.** Every replay past `CREATE TABLE ... ENGINE=InnoDB UNION=(t)` failed.

**Cause.** The stream's new guard against MERGE tables also ran in a replay.

**Fix.** A replay skips it, because a cluster has no MERGE table. The guard beside it already did.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog.

**Cost.** None.
