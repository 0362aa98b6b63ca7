<a id="acknowledged-file-on-one-member"></a>

# Membership changes ignored bulk files

Found by an independent model's test.

After five nodes shrank to three, the files of an acknowledged transaction were on the leader only. A follower acknowledges an entry without its files, so the commit of a configuration proved nothing about them.

**Fix.** `consensus/file_quorum.go` orders changes of the voters and proposals with files. A removal or promotion waits until a quorum of the resulting voters has applied every entry that has files or is compacted. A proposal counts its files' copies among the current voters, and sends missing ones first.

**Cost.** A removal can be refused after 8 s, and a change can delay commits for up to 3 s.

**Test.** `TestRemovalWaitsForTheFilesOfCommittedEntries`.

<a id="bulk-apply-outlasts-progress-timeout"></a>

# A leader does not step down during a long apply of bulk files

Open. Found by an independent model that compared the promises with those of 443ddc7.

A leader is to step down after 8 s without an apply, so that every proposal gets an outcome. [A fix](bugs-consensus.md#long-apply-deposes-leader) exempted entries with bulk files, for up to 10 minutes. It stays: with the old bound, a legal transaction deposed a healthy leader and got error 1180, and the next leader had to apply the same entry before it served. Small writes now wait instead of failing.

**Test.** `test/repro/open/progress/bulk_apply_outlasts_progress_timeout.py`.

<a id="bulk-write-waits-for-compaction-forever"></a>

# Bulk writes waited for a compaction that was not due

Found by an independent model's test.

After about 200 flushes that each overlapped only the previous one, every index build and large transaction hung. The backpressure counts L0 sublevels, but Pebble compacts by the depth at one key, or at 500 files.

**Fix.** The file threshold is now half of `storage.MaxReadAmplification`. There are never more sublevels than files, so a compaction is due whenever the leader or a follower waits. Measuring the depth instead was rejected, because reads do pay for each sublevel. The wait also ends with 1114 once the disk is too full for compactions.

**Cost.** L0 files that do not overlap are compacted at 100 instead of 500. Not measured.

**Test.** `TestChainOfOverlappingFilesIsCompacted`.

<a id="cluster-up-fails-after-member-remove"></a>

# `cluster up` failed after `member remove`

Found by an independent model's test.

It treated the exit of the removed node as a failure. It now waits only for the other nodes.

**Test.** `test/repro/regression/cluster_up_fails_after_member_remove.py`.

<a id="deadlock-retry-loop-spins-on-former-leader"></a>

# A retry loop spun on the former leader

Found by an independent model's test.

A handler for 1213 caught the leader change and retried without end. Handlers no longer see it. See [the shared cause](bugs-proxy.md#call-reports-not-executed-after-commit).

**Test.** `test/repro/regression/deadlock_retry_loop_spins_on_former_leader.py`, which fails on 443ddc7.

<a id="deposed-leader-update-reads-stale-row"></a>

# An UPDATE on a deposed leader returned a stale value

Found by an independent model's test.

Only a statement without changes confirmed the leader, so `SET n = (@old := n) + 1` answered from a stale row, and after a rollback to a savepoint the COMMIT succeeded.
A write that assigns a user variable or `LAST_INSERT_ID(expression)` now confirms the leader, as does a COMMIT whose writes were all undone. Each costs one quorum round.

**Test.** `test/repro/regression/deposed_leader_update_reads_stale_row.py`, which fails on 443ddc7.

<a id="dropped-account-logs-in-without-quorum"></a>

# A dropped account read tables on a partitioned node

Found by an independent model's test (`dropped_account_logs_in_without_quorum.py`).

**Symptom.** It logged in and selected local reads.

**Cause.** A login against stale accounts could do whatever needs no quorum.

**Fix.** Until the login is confirmed, accounts other than root get 1290 for local reads.

**Test.** The script, now in test/repro/regression.

**Cost.** Without a quorum, only connections that were open before, and root, can read locally.

<a id="file-quorum-outdated-by-member-change"></a>

# A file's quorum was counted in an outdated configuration

Found by an independent model's test.

A member was replaced between the transfer of a file and its proposal. See [the shared cause](bugs-consensus.md#acknowledged-file-on-one-member).

**Test.** `TestProposalCountsTheCopiesOfItsFilesAmongTheCurrentVoters`.

<a id="full-follower-blocks-rebooted-voter"></a>

# A full follower blocked a rebooted voter

Found by an independent model's test.

[Incarnations](bugs-consensus.md#stale-witness-vouches-for-old-disk) caused this before they were released: a node answered a poll only after a write, which waits on a full disk. The number now counts at once in memory, and the answer waits for the write for at most an election timeout. A node that crashes before that write ends forgets the number until the peer connects again.

**Test.** `test/repro/full_disk/full_follower_blocks_rebooted_voter.py`.

<a id="full-follower-throttles-cluster"></a>

# A full follower throttled all writes

Found by an independent model's test.

It pinned the others' logs for a snapshot that it could not store. A member now reports no pin while its disk is exhausted or the snapshot does not fit. It may then need a newer snapshot.

**Test.** `TestMemberWithAFullDiskPinsNoLog`.

<a id="full-leader-never-hands-over"></a>

# A leader with a full disk never handed over

Found by an independent model's test.

The handover shared a goroutine with a flush that waited for space. The handover, the compaction and the release of pins now have one each. A nearly full node also delays its campaign by up to 2 s, and is the last choice as a successor.

**Test.** `test/repro/full_disk/full_leader_never_hands_over.py`.

<a id="idle-http-connections-stop-node"></a>

# Idle HTTP connections took all descriptors

Found by an independent model's test.

The HTTP port had no limit and no idle timeout. It now serves one request for each connection, on at most 256, with read and write timeouts. A limit with keep-alive was rejected, because idle connections would lock out the health checks.

**Test.** `test/repro/regression/idle_http_connections_stop_node.py`.

<a id="idle-peer-connections-stop-node"></a>

# Idle connections to the peer port took the descriptors of storage

Found by an independent model's reading, and then shown on a real process: with an `RLIMIT_NOFILE` of 1,024, an `INSERT` got error 1180.

The limit of 1,024 connections before the handshake ignored `RLIMIT_NOFILE`.

**Fix.** It is at most a 16th of that, as for HTTP. While such connections fill it, new peer connections wait in the listener's backlog; existing ones continue.

**Test.** `test/repro/regression/idle_peer_connections_stop_node.py`.

<a id="io-error-on-leader-stops-migration"></a>

# An I/O error on the leader stopped the migration for every later leader

Found by an independent model's test.

The load and the stream recorded any error that is not transient in the replicated state. That included `EIO` on the leader's own temporary files, so a healthy successor waited for `migrate resume` while the source purged its binlog.

**Fix.** `EIO` or `EROFS` under the data directory stops the node instead. So does such an error while the leader imports a bulk file, which clients' large transactions and index builds share. An error on a dump is still recorded, because it would stop each leader in turn. An error on a client's temporary file still fails only its statement.

**Cost.** None beyond the restart of that node.

**Tests.** `test/repro/regression/io_error_on_leader_stops_migration.py`, `TestOnlyADeviceErrorUnderTheDirectoryIsAFault`.

<a id="large-commit-fills-every-disk"></a>

# One commit filled every disk

Found by an independent model's test.

An UPDATE of compressible rows was committed, and its uncompressed binlog then filled all disks at the apply. Admission looked only at the disk level.

**Fix.** Members report their spare bytes. The rows of an insert, update or deletion must fit on the leader and on every voter that can stop growth. Concurrent large transactions reserve their size until it is measured. Index builds and table rewrites write no rows to the binlog, and are measured file by file.

**Cost.** Error 1114 comes earlier, and reports have one more varint. The spare bytes of a follower that lags do not include its backlog.

**Test.** `test/repro/full_disk/large_commit_fills_every_disk.py`.

<a id="large-schema-exceeds-log-entry"></a>

# A large schema stopped the load without a remedy

Found by an independent model's test.

The catalog commits in one log entry. The preflight now measures it and refuses. Several entries would need a stage for a partial catalog, which earlier releases could not resume.

**Test.** `test/repro/regression/large_schema_exceeds_log_entry.py`.

<a id="latin1-event-name-crashes-every-leader"></a>

# A latin1 event name crashed every leader

Found by an independent model's test (`latin1_event_name_crashes_every_leader.py`).

**Symptom.** Each leader panicked in the cutover, with the source fenced.

**Cause.** The name in the event's definition is decoded wrongly, so the lookup by its real name gave nil.

**Fix.** The cutover fails with the remedy. [A later fix](bugs-accounts.md#latin1-programs-get-other-name-and-definer) corrected the decoding.

**Test.** The script, now in test/repro/regression.

**Cost.** None.

<a id="leader-change-restarts-timeout"></a>

# A change of leader restarted the timeout of a cutover

**Found by** an independent model's test, in which `cutover --timeout 60s` ran for over 100 s while leaders were killed.

**Cause.** The command repeats its request on each new leader, which gave the checks the whole timeout again.

**Fix.** A repeated request of a cutover or rollback carries the elapsed time. An attempt that has begun is joined as before.

**Test.** `TestRepeatedCutoverRequestKeepsItsTimeout` covers the leader's part.

**Cost.** A field that earlier releases ignore.

<a id="leader-crash-skips-late-runs"></a>

# A leader crash skipped the late runs of all events

Suspected by a model that read the code, and then reproduced.

**Symptom.** Daily and hourly events were due within an aborted cutover. The leader crashed while it restored them, and none ran. Nothing reported that.

**Cause.** The leader committed `LastLateRunTime`, which stands for all events, before it created the first late run.

**Fix.** It creates all late runs disabled, then commits that time, and then enables those that have not run. A successor can repeat each step. An event's very last time can still be skipped by a crash between two statements: the one that completes the event, and the one that creates its late run. The other order could run it twice.

**Test.** `TestLateRunsSurviveALeaderCrash`. **Cost.** One more statement for each late run.

<a id="learner-with-newest-log-blocks-election"></a>

# A learner with the newest log blocked every election

Found by an independent model's reading. It was shown only in one process, on edited directories: it needs a power loss of all nodes within the sync of a promotion.

A leader sends entries before it has synced them. While a promotion is pending, the poll counts learners, so the learner's log became every voter's vote floor. No voter reached it, and a learner cannot campaign.

**Fix.** A voter whose log is a prefix of the learner's copies the rest (`consensus/learner_entries.go`). Ignoring the learner was rejected: if its promotion was committed, it and one old disk may have been the quorum of an acknowledged write.

**Cost.** One more peer service. An entry above 48 MiB does not fit its response; the node then waits and names `--trust-disk`.

**Test.** `TestPowerLossWhileOnlyALearnerHasSyncedItsPromotion`.

<a id="long-apply-deposes-leader"></a>

# A long apply deposed its own leader

Found by an independent model's test.

Only completed entries counted as progress. An entry with bulk files may now take twice as long as on the fastest other voter, and up to 10 minutes. Counting rows was rejected, because the sync of a large binlog shows no progress either. If such an apply hangs on all nodes, its client waits that long.

**Test.** `TestLongApplyOfFilesKeepsTheLeadership`.

<a id="low-leader-picks-lagging-successor"></a>

# A nearly full leader tried only one successor

Found by an independent model's test.

It took the first voter with ample space. It now uses `chooseSuccessor`. See [the shared cause](bugs-consensus.md#full-leader-never-hands-over).

**Test.** `test/repro/full_disk/low_leader_picks_lagging_successor.py`.

<a id="member-check-dials-empty-address"></a>

# `member check` dialed an empty address

Found by an independent model's review.

An added member has no SQL address until it joins, and the driver replaces an empty address with its default, to which it would have offered root's password. This was found and fixed by reading, and never run. Such a member is now reported as not checked, and `sqlclient.Endpoint` dials no empty address.

**Test.** `TestMemberWithoutAnSQLAddressIsNotDialed`.

<a id="member-removal-forgotten-after-crash"></a>

# A membership change was forgotten after a crash

Found by an independent model's test.

A commit index was stored only with the next entries, so the nodes waited for a retired machine. The appender now stores the commit index of a configuration, the leader answers only after that, and the identity follows every configuration. A change costs two more syncs on each node.

**Test.** `TestLastMembershipChangeSurvivesAPowerLoss`.

<a id="member-remove-counts-voter-awaiting-snapshot"></a>

# A removal counted a voter that awaited a snapshot

Found by an independent model's test.

All writes then failed until the install. See [the shared cause](bugs-consensus.md#acknowledged-file-on-one-member).

**Test.** `test/repro/regression/member_remove_counts_voter_awaiting_snapshot.py`.

<a id="missing-metadata-file-is-not-repaired"></a>

# A missing identity or marker was not repaired

Found by an independent model's test.

Only invalid content counted as corruption. Now a missing identity beside a log does too, and so does a missing marker of the manifest, the format or the generation.

**Test.** `test/repro/regression/missing_metadata_file_is_not_repaired.py`.

<a id="new-leader-reports-earlier-phase"></a>

# A new leader reported an earlier migration phase

Found by `TestExpiredCutoverLiftsSchemaFenceAfterSourceRestart`, which failed once: after a crash of all nodes, the status said `following` while the source was still fenced.

**Cause.** A node reported itself as the leader before it had applied its predecessor's entries, with the state of its last flush.

**Fix.** The status waits for those entries, for up to a second, so that a stuck leader can still be seen. During a longer replay, the phase is `unknown`, and `wait`, `cutover` and `rollback` keep waiting.

**Test.** `TestNewLeaderReportsNoEarlierPhase`, which failed without the fix, and `TestSlowNewLeaderReportsAnUnknownPhase`. **Cost.** That wait.

<a id="no-spare-alert-counts-learners"></a>

# TransloadNoSpareNode counted learners

Found by an independent model's test.

The rule now uses the new metrics `transload_voters` and `transload_voters_reachable`.

**Test.** `test/repro/regression/no_spare_alert_counts_learners.py`.

<a id="old-disk-from-recover-splits-cluster"></a>

# An old disk from after recover split the cluster

Found by an independent model's test (`old_disk_from_recover_splits_cluster.py`).

**Symptom.** A copy of the directory from just after `recover` elected itself in a partition.

**Cause.** That of [the copy from after a restore](bugs-consensus.md#old-disk-from-restore-splits-cluster).

**Fix.** The same.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="old-disk-from-restore-splits-cluster"></a>

# A copy from just after a restore elected itself

Found by an independent model's test.

The poll skipped learners, although those are promoted unaided. `recover` had the same bug.

**Fix.** The poll waits for learners if the silent members are a majority, or if the node is the only voter and a silent learner has joined. `ForceNewCluster` writes a witness, so the real first start needs no learner.

**Cost.** If that witness is lost, or belongs to another user, the first node serves only once another node is started.

**Test.** `TestCopyOfARecoveredDirectoryWaitsForItsLearners`.

<a id="old-disk-from-shrunk-cluster-serves-alone"></a>

# An old disk of a shrunk cluster served alone

Found by an independent model's test of [the stored membership](bugs-consensus.md#rebooted-wiped-founder-in-partition-forms-second-cluster).

A cluster shrank to one voter and grew again. That node rebooted in a partition with a copy from in between, and acknowledged writes. It had stored no membership, because `--peers` named every voter, and it ignored those peers' silence, because they might be the removed ones.

**Fix.** After any removal, the membership is always stored. An old directory also finds it after a change of `--peers`.

**What remains.** On a new machine, such a copy equals a cluster that has stayed at one voter and kept its `--peers`, which must start.

**Test.** `TestOldDiskOfAShrunkClusterWaitsInAPartition`.

<a id="old-disk-from-single-voter-splits-cluster"></a>

# An old disk of the only voter elected itself

Found by an independent model's test.

Its poll had nobody to ask. See [the shared cause](bugs-consensus.md#wiped-founder-forms-second-cluster).

A copy that is cut off at its start cannot be told from a rebooted cluster of one, and still leads. Its entries may then differ from the cluster's at the same term and index. So an only voter accepts no other leader's messages, and `HasLedUnverified` keeps it from rejoining with its data.

**Test.** `TestFounderThatLedInAPartitionStopsAndNeverRejoinsWithItsData`.

<a id="old-disk-of-rebooted-founder-never-rejoins"></a>

# An old disk of a founder that had rebooted never rejoined

Found by an independent model's test.

`HasLedUnverified`, from [an earlier fix](bugs-consensus.md#old-disk-from-single-voter-splits-cluster), was never cleared. It now is if the [membership stored outside the directory](bugs-consensus.md#rebooted-wiped-founder-in-partition-forms-second-cluster) shows that the copy precedes the run that added voters.

**Test.** `test/repro/regression/old_disk_of_rebooted_founder_never_rejoins.py`.

<a id="old-members-keep-serving-after-recover"></a>

# A quorum of old members kept serving after `recover`

Found by an independent model's test.

They looked for another cluster only while they had no leader. Now they stop, also if a backup of their running cluster is restored at a voter's peer address by mistake. See [the shared cause](bugs-consensus.md#wiped-founder-forms-second-cluster).

**Test.** `TestQuorumOfThePreviousClusterStopsAfterARecovery`.

<a id="planned-transfer-cuts-event-short"></a>

# A planned transfer cut an event short

Found by an independent model's test.

The drain took a body of 300 transactions for one old transaction, so the transfer stopped it halfway and the event was dropped as completed.
Transfers and SIGTERM now wait up to 10 s for runs that have committed, without pausing clients, and a transfer is then refused. Any other run is interrupted
at its first commit and repeated whole. SIGTERM also used to cancel events before the drain. A handover for a failing disk does not wait.

**Test.** `test/repro/regression/planned_transfer_cuts_event_short.py`, which fails on 443ddc7.

<a id="planned-transfer-ends-young-lock-holders"></a>

# A planned transfer ended young lock holders

Found by an independent model's test.

The drain counted only transactions, so a session that held a named or table lock for milliseconds got 1152. Such locks and temporary tables now count as
activity, with the same age limit, in transfers, removals and shutdowns.

**Test.** `test/repro/regression/planned_transfer_ends_young_lock_holders.py`, which fails on 443ddc7.

<a id="planned-transfer-fails-chained-transactions"></a>

# A planned transfer failed chained transactions

Found by an independent model's test.

A chain never left its transaction, so it had the age of the first and could not be paused. The client's node now sends a plain COMMIT or ROLLBACK, and defers
the next BEGIN with the same isolation level. BEGIN in an open transaction is treated alike. A chain in a stored program, after CALL, or after a
START TRANSACTION with options is not split, because that node does not know its characteristics.

**Test.** `test/repro/regression/planned_transfer_fails_chained_transactions.py`, which fails on 443ddc7.

<a id="planned-transfer-fails-function-writes"></a>

# A planned transfer failed writes of stored functions

Found by an independent model's test.

The pause applied only to statements whose own text needs the leader, so these got 1213. The placement check now registers the statement with the drain,
before it holds a lock.

**Test.** `test/repro/regression/planned_transfer_fails_function_writes.py`, which fails on 443ddc7.

<a id="planned-transfer-fails-read-only-transactions"></a>

# A planned leader change failed short READ ONLY transactions

Found by an independent model's test.

One that called a procedure or took a lock got 1290, 1213 or 1152. The leader's pause did not count it, since it had begun without needing the leader, and a follower tried only once to start its part there. Its first statement that may lock now passes the pause, and is repeated until a leader accepts it.

A tester then showed a cycle: the pause waited for `LOCK TABLES`, which waited for the metadata lock of a paused transaction. Such a transaction is now exempt (`TestPauseAdmitsAReaderThatBlocksDDL`). The same tester found that a transaction which a locking `SET` opens without autocommit still bypassed the pause, and got 1213. Such a statement now passes it too.

**Test.** `TestPlannedLeaderChangesFailNoShortReadOnlyTransaction`. **Cost.** Those statements wait during the pause.

<a id="polled-founder-forms-second-cluster"></a>

# An empty founder ignored the rebooted members that polled it

Found by an independent model's test.

After a power loss, the members wait in their poll and open no Raft link. The [discovery](bugs-consensus.md#wiped-founder-forms-second-cluster) noticed only Raft links, so the founder formed a second cluster without any partition.

**Fix.** A node without a replica also queries the unknown senders of polls. While a silent peer delays a poll, the failed addresses are dialed again, so that one dial falls within the discovery period. On the same machine, the [stored membership](bugs-consensus.md#rebooted-wiped-founder-in-partition-forms-second-cluster) covers the case too.

**Test.** `TestFounderOnANewMachineFindsTheRebootedMembersThatPollIt`.

<a id="read-error-neither-stops-nor-repairs"></a>

# A read error neither stopped nor repaired a node

Found by an independent model's test.

Pebble passes EIO only to the reader, so a leader failed every write of those rows. EIO and short reads of sstables, log entries and bulk files now count as corruption, in reads and in the scrub. A transient EIO therefore costs a repair.

**Test.** `test/repro/regression/read_error_neither_stops_nor_repairs.py`.

<a id="read-only-transaction-without-locks-fails-at-transfer"></a>

# A READ ONLY transaction without row locks failed at a leader change

Found by an independent model's test.

After `DO f()`, such a transaction on the leader got error 1213, even if the function read no table. It survived on afe241f.

**Cause.** Since `DO` and `SET` [lock current rows](bugs-writes.md#read-only-subquery-reads-snapshot), they hold the function's metadata lock in the leader's lock table, which ends with its term.

**Fix.** A READ ONLY transaction also takes the metadata lock of a plain read on that function or view. If it has locked no table when the statement ends, it keeps only that one.

**Cost.** DDL can pass that lock like any plain read's; a repeated call after the snapshot then gets 1412.

**Test.** `TestReadOnlyTransactionWithoutRowLocksSurvivesALeaderChange`.

<a id="readded-founder-forms-second-cluster"></a>

# A founder that was removed, wiped and added again formed a second cluster

Found by an independent model's test.

[An earlier fix](bugs-consensus.md#wiped-node-joins-other-cluster) made an empty node ignore a cluster that has only added its address, so that it waits for its own peers. The founder has none, and formed a cluster of its own for good.

**Fix.** A node that is about to form a cluster joins one that has added its address instead. A node that still waits for an initial peer does not. If a voter that its machine remembers answers from the earlier cluster or a successor, the node waits for `member add`.

**Cost.** To reuse a removed founder with the same flags as a new cluster, pass `--trust-disk` once. On a new machine, run `member add` first or name a member in `--peers`: before that, nobody dials it.

**Test.** `TestRemovedFounderWithAnEmptyDiskIsAddedAgain`.

<a id="reboot-beside-empty-disk-needs-operator"></a>

# A reboot beside an empty disk needed the operator

Found by an independent model that compared the promises with those of 443ddc7.

Of three nodes, one loses its disk and another reboots before the first has rejoined. A majority has not rebooted and all machines are back, but no leader is elected. 443ddc7 does the same; its manual promised otherwise.

At first no fix was tried. The rebooted node may have an old disk, and the empty one has forgotten its acknowledgements, so a write that only those two had could be missing. But that takes two bad disks of three, which P7 already excludes.

**Fix.** If every voter responds, the node and the responding members with data need only be a quorum. Before, the others alone had to intersect every quorum. The two rules differ only for odd counts.

**Why it is safe.** With n voters, an entry is committed, or a leader elected, by q = ⌊n/2⌋ + 1. At most n − q disks are old or empty, and n − q < q. So one of the q has an intact disk. It is the polling node or has responded, since all have. The node's term and vote floor therefore cover that election and that entry. The count itself adds no safety within the bound: it only stops a node that can see that the bound is exceeded.

**Not adopted.** Four responses of five. Two of the four may be old, and the silent one may hold the only copy.

**Cost.** An empty minority and one more old disk now lose writes without a wait, if the remaining voters lack them too.

**Tests.** `TestPollRuleOnEveryStateOfSevenVotersOrFewer` runs the real rule on every assignment of intact, old, empty and silent to 1 to 7 voters. `TestRebootsBesideAMinorityOfEmptyDisksNeedNoOverride` runs 3 to 7 nodes, and `test/repro/regression/reboot_beside_empty_disk_needs_operator.py` real processes. The seeded fault test no longer plays the operator. Two tests that required the wait were deleted.

<a id="rebooted-wiped-founder-in-partition-forms-second-cluster"></a>

# A rebooted founder formed a second cluster in a partition

Found by the model that wrote [the first fix](bugs-consensus.md#wiped-founder-forms-second-cluster), which had called it unfixable.

A cluster grew from one node to three. The first lost its data directory, or got a copy from when it was alone, rebooted, and started while it was cut off. It acknowledged writes alone. Its list of added voters was only in the witness directory, which a reboot empties, and an old directory never consulted it. The advice to name the others in `--peers` did not help an old directory either, because their silence was ignored.

**Fix.** While there are voters that `--peers` does not name, a node syncs its configuration to `/var/tmp/transload-UID` too (`consensus/external_membership.go`). An empty node waits for those voters. An old directory adopts that configuration, and then polls them like any rebooted voter. An only voter without a witness also waits for each initial peer that was never a member.

**What remains, and why.** A first start with `--peers` naming only the node, or with none, is documented to serve without any other machine. A node's actions depend on its flags, its machine's files and the messages that it receives. On a new machine in a partition, all three equal those of such a first start, so it serves. Nothing that the cluster does earlier can change the files of a machine that does not exist yet, or deliver a message. That leaves the flags:

| Option | Why not |
|---|---|
| Require a flag or a command for the first start | Every documented start of one node with a peer address would stop working. Left in a unit file, the flag protects nothing. |
| Refuse `member add`, or the promotion, until the founder has restarted with the others in `--peers` | It breaks the documented way to add a node, and restarts the only voter. The new machine may still get the first flags. |
| Never let the founder be a voter again | It does not know that. |

The same argument holds for an old directory on a new machine, which equals a cluster of one that was moved. [A later change](explicit-founding.md) closed both cases. A container without a volume for `/var/tmp` counts as a new machine.

**Cost.** One small file outside the data directory, which the systemd unit must allow. To reuse a wiped founder's flags for a new cluster while the earlier voters do not run, pass `--trust-disk` once, now also after a reboot.

**Test.** `TestFounderWithAnOutdatedDiskWaitsInAPartition`.

<a id="removed-leader-fails-young-transactions"></a>

# Removing the leader failed young transactions

Found by an independent model's test.

A removed node drained its clients after its links had closed. The node that serves `member remove` now first asks the member, leader or not, to hold new
transactions and finish the short ones. A member that is down delays that by 0.5 s, and a refused removal holds the member's new transactions for 2 s.

**Test.** `test/repro/regression/removed_leader_fails_young_transactions.py`, which fails on 443ddc7.

<a id="repair-hangs-after-brief-full-disk"></a>

# A repair hung after a brief full disk

Found by an independent model's test.

The salvage wrote through the plain file system, and blocked in Pebble's `Fatalf`. It now uses the one whose writes wait for space, as backups and patches do.

**Test.** `test/repro/full_disk/repair_hangs_after_brief_full_disk.py`.

<a id="repair-needs-space-for-second-copy"></a>

# A small corrupt file needed space for a second copy

Found by an independent model's test.

The salvage excised the file's key range from every level. Pebble has no call that removes one table, so the salvage now appends that record to its own copy of the manifest. Older versions of the keys reappear, and the delta corrects them. This depends on one tag of Pebble's manifest format, which `TestSalvageKeepsIntactTablesInTheRangeOfACorruptOne` checks.

**Test.** `test/repro/full_disk/repair_needs_space_for_second_copy.py`.

<a id="second-process-replaces-live-voter"></a>

# A stray process replaced a paused voter

Found by an independent model's test.

The leader admitted any node that claimed the address of a silent member. It now dials that address, and requires the joining node to answer there.

**Test.** `test/repro/regression/second_process_replaces_live_voter.py`.

<a id="shrunk-cluster-quarantines-only-copy"></a>

# A shrunk cluster quarantined its only copy

Found by an independent model's test.

The identity still named the removed voter as a source for repairs. See [the shared cause](bugs-consensus.md#member-removal-forgotten-after-crash).

**Test.** `test/repro/regression/shrunk_cluster_quarantines_only_copy.py`.

<a id="staged-snapshot-lost-at-crash"></a>

# A crash during the install discarded a staged snapshot

Found by an independent model's test.

The manifest was removed and the source released before the install, which only links the files. Both now follow it. A delta still starts again after a crash in that window, because its patches modify the staged files.

**Test.** `TestInterruptedInstallKeepsTheStagedFiles`.

<a id="stale-witness-vouches-for-old-disk"></a>

# The witness of a previous machine vouched for an old disk

Found by an independent model's test.

A node moved to another machine and back, voted at once, and an acknowledged write was lost. No peer recorded that the member had run elsewhere.

**Fix.** Each start without a witness takes a higher incarnation number. Peers store it, unless their disk is full, before they answer the poll or serve the link, and refuse a lower one, which then discards its witness. A new member id at each reboot was rejected, because it needs a leader, and all machines may have rebooted.

**What remained.** Peers that the new machine never reached, and the only voter; see [the second fix](bugs-consensus.md#stale-witness-vouches-toward-uninformed-peer).

**Cost.** The file `raft/incarnations`, one sync on each peer for each reboot, and an optional field in the handshake.

**Test.** `TestWitnessOfAPreviousMachineIsDiscarded`.

<a id="stale-witness-vouches-toward-uninformed-peer"></a>

# A stale witness vouched toward peers that had missed the move

Found by reading, by the model that wrote [the first fix](bugs-consensus.md#stale-witness-vouches-for-old-disk), and then shown on real processes.

1. A node moved to a machine that did not reach one peer, and was admitted by the leader's barrier. Back on its previous machine, it elected a leader with that peer, and an acknowledged write was lost. Only peers that had seen a handshake knew the new incarnation.
2. The only voter moved, and the cluster then grew. Back on its previous machine it led at once, and stopped as diverged when the others dialed it. In one of four runs it had acknowledged writes by then.

**Fix.** Before the barrier, the node has its incarnation committed in the configuration, by a quorum without it. Each quorum with the earlier copy has a member of that one, who votes for no log without the entry. So every possible winner has the entry, and refuses the earlier copy's links and votes, even if it does not know that the entry is committed. The only voter now waits for the discovery period, and discards its witness if a peer has a higher incarnation or a newer configuration.

**What remains.** After a move with `--trust-disk`, no quorum has the entry, and a leader of 443ddc7 does not store it. The earlier copy and a peer that was down are then exactly as after an ordinary restart of two of three nodes, which must elect a leader. The same holds for an only voter that returns while it is cut off. [A later change](witness-lifetime.md) closed both. A second model checked this argument and rejected two more options without a trial: a witness that expires would stop a majority that was only shut down for long, and refusing commits after `--trust-disk` until the third node returns defeats the flag. It found [one case that could be fixed](bugs-upgrades.md#stale-witness-from-before-upgrade).

**Cost.** An optional field in the configuration, and one more entry when a node reboots while a voter is down. A cluster of one with a peer address starts 1.5 s later.

**Tests.** `TestPeerThatNeverReachedTheNewMachineRefusesThePreviousOne`, `TestOnlyVoterWithTheWitnessOfAPreviousMachineDoesNotLead`.

<a id="truncated-log-segment-is-not-repaired"></a>

# A shortened log segment was not repaired

Found by an independent model's test.

The node exited with EOF at every start. See [the shared cause](bugs-consensus.md#read-error-neither-stops-nor-repairs).

**Test.** `test/repro/regression/truncated_log_segment_is_not_repaired.py`.

<a id="unstarted-learner-blocks-recovery"></a>

# An added address blocked the recovery from a power loss

Found by an independent model's test.

The last addition counted as pending, so the poll included learners. Only a change of the voters counts now. See [the shared cause](bugs-consensus.md#member-removal-forgotten-after-crash).

**Test.** `TestLastMembershipChangeSurvivesAPowerLoss`.

<a id="wiped-founder-forms-second-cluster"></a>

# A wiped founder formed a second cluster

Found by an independent model's test.

A node that had founded its cluster alone restarted empty, and acknowledged writes beside the real cluster. A node asked only the peers that its flags or its disk named, and ignored the members that kept dialing it.

**Fix.** `consensus/discovery.go` records each unknown sender of a Raft link and each peer that refuses one. Every query includes them, and a replica queries them under a leader too. A node listens for three election timeouts before it forms a cluster, or accepts a poll without a leader. It stops if the leader of another cluster has a quorum of its voters as voters. A mistaken `member add` elsewhere makes only a learner, and so stops nobody.

**What remains.** A founder that is cut off hears nobody; see [the rebooted founder](bugs-consensus.md#rebooted-wiped-founder-in-partition-forms-second-cluster).

**Cost.** The first start of a cluster with peer addresses, and the start after all machines rebooted, take 1.5 s more.

**Test.** `TestFounderWithAnOutdatedDiskRejoins`.

<a id="wiped-node-joins-other-cluster"></a>

# A wiped node joined another cluster

Found by an independent model's test.

The [discovery of unknown members](bugs-consensus.md#wiped-founder-forms-second-cluster) caused this before it was released: an empty node joined any cluster that dialed it, such as a restored one whose `--peers` named it. A cluster that no initial peer belongs to now counts only if a node has joined it at that address before.

**Test.** `test/repro/regression/wiped_node_joins_other_cluster.py`.

<a id="wiped-node-with-retired-peers-never-rejoins"></a>

# A wiped node asked only its retired peers

Found by an independent model's test.

It ignored the leader that dialed it. See [the shared cause](bugs-consensus.md#wiped-founder-forms-second-cluster).

**Test.** `TestWipedNodeWithoutRunningInitialPeersRejoins`.
