<a id="account-limits-count-per-node"></a>

# Account limits counted on each node

Found by an independent model's test.

An account that failed logins had locked could log in on the next node, and each node allowed its own `MAX_USER_CONNECTIONS`. The hourly limits had the same cause.

Each node now reports the use of an account with limits to the others, and a login uses the counts of all that answer; see also [failed logins](bugs-accounts.md#nonconsecutive-failed-logins-lock-account). Statements are reported every 100 ms.
Counting on the leader was rejected, because each leader change would unlock accounts. Log entries were rejected, because clients without a password could write them.

**Cost.** Up to four round trips between nodes in the login of such an account, and 1 s every 6 s while a node does not answer. A node that is cut off counts alone, since logins must work without a quorum.

**Test.** `test/repro/regression/account_limits_count_per_node.py`, which fails on 443ddc7.

<a id="account-statement-ends-in-version-comment"></a>

# An account statement was logged with half a version comment

Found by an independent model's test (`account_statement_ends_in_version_comment.py`).

**Symptom.** Replicas and replays stopped with 1064.

**Cause.** The text was cut at the last token, and rewritten clauses dropped marks.

**Fix.** Comments and their marks become spaces before any rewrite. A replay does the same to older binlogs.

**Test.** `TestReplicaAndReplayRepeatEveryKindOfChange` in test/binlog (script "objects and accounts").

**Cost.** None measured.

<a id="automatic-sp-privileges-off-is-ignored"></a>

# Automatic sp privileges off is ignored

Found by an independent model's test (`automatic_sp_privileges_off_is_ignored.py`).

**Symptom.** Trigger: the source has that setting so that grants survive DROP and CREATE of a procedure. The procedure is redeployed after the cutover. Result: error 1370, because DROP PROCEDURE removed the grant.

**Cause.** An earlier fix introduced it. AddRoutineGrants (accounts/definer.go, a055027) is unconditional, and the variable is still in serverSpecificVariables.

**Fix.** The variable is migrated and obeyed.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="concurrent-failed-logins-count-once"></a>

# Simultaneous failed logins on several nodes counted once

Found by an independent model's test.

**Cause.** Each node added one to the count that it had read, and equal versions did not merge.

**Fix.** Each process counts its own failures, and copies merge by the maximum for each process. Only a reset raises the version.

**Test.** `test/repro/regression/concurrent_failed_logins_count_once.py`.

**Cost.** A few bytes in each report. Nothing is stored.

<a id="dropped-routine-keeps-grants"></a>

# A dropped routine kept its grants

Found by an independent model's test (`dropped_routine_keeps_grants.py`).

**Symptom.** They applied to a new routine of that name, and revoking them stopped the old source.

**Cause.** DDL never changed the accounts.

**Fix.** `AddRoutineGrants` changes them in the transaction of the DDL, for clients, the stream and a replay. As in MySQL, `DROP DATABASE` keeps them.

**Test.** `testRoutineGrants` in test/clients/definer_privileges_test.go, which also runs on MySQL.

**Cost.** None measured; no format changes.

<a id="event-failure-logs-literals"></a>

# A failed event logged literals

Found by an independent model's test (`event_failure_logs_literals.py`).

**Symptom.** The log had the error's message, with values of rows.

**Cause.** The scheduler logged the whole error.

**Fix.** It logs the number and SQLSTATE.

**Test.** The script, now in test/repro/regression.

**Cost.** The log says less about why an event failed.

<a id="event-runs-on-restarted-source"></a>

# The old source ran an event at its restart

**Found by** an independent model's test.

**Symptom.** Both sides committed a one-time event.

**Cause.** MySQL 8 starts its scheduler before it applies persisted variables, such as the fence.

**Fix.** Before the fence, the cutover records the enabled events and disables them on the source, without a binlog event. The cluster takes them over as enabled, and an abort or rollback enables them again.

**Replaced.** The first fix sent an `ALTER EVENT` for each event through the reverse stream, since a replica disables what it alters. That missed `--no-reverse-stream`, and [changed their character sets](bugs-cutover.md#rollback-changes-event-character-set).

**Events that cannot be disabled.** The account may not name the definer, or the database's collation has changed, so that `ALTER EVENT` would change the event's meaning, or a node runs an earlier release.
The cutover then also makes the migrated databases read-only, which MySQL keeps in its data dictionary. It is refused only if it can do neither. Refusing at once would stop every account without `SYSTEM_USER`
that migrates an event of `root`. That fence ends the sessions that keep a table in use. Events named with `--exclude` are now disabled too.

**Not covered.** A cutover that 443ddc7 completed. Altering its events afterward would need a moment without `super_read_only`.

**Test.** `TestEventThatCannotBeDisabledGetsASchemaFence`, `TestExcludedEventIsDisabledOnTheOldSourceUntilARollback`, `TestRestartedOldSourceRunsNoEvent`, `TestCutoverWaitsForRunningEventsAndAnAbortRestartsTheScheduler`.

**Cost.** One statement for each event before the fence, during which proxied clients wait.

<a id="follower-accepts-revoked-privilege"></a>

# A follower accepted a revoked privilege

Found by an independent model's test (`follower_accepts_revoked_privilege.py`).

**Symptom.** Admin requests, `KILL` and the process list worked just after the `REVOKE`.

**Cause.** They read the node's own accounts without a read index.

**Fix.** They refresh the accounts first, and so does a binlog dump. The status for root does not, so that it never waits for a quorum.

**Test.** The script, now in test/repro/regression.

**Cost.** One read index for each; up to 1 s on a node that has just lost its quorum.

<a id="follower-transaction-uses-revoked-privilege"></a>

# A transaction through a follower used a revoked privilege

Found by an independent model's test (`follower_transaction_uses_revoked_privilege.py`).

**Symptom.** A partitioned follower served a new table after the `REVOKE`.

**Cause.** Reads of a shared snapshot ran on the follower's accounts with no check that they were current.

**Fix.** Each such read first takes a read index, and is forwarded if that fails. Local reads do not.

**Test.** The script, now in test/repro/regression.

**Cost.** One read index for each read in a transaction through a follower, as an autocommit read has.

<a id="frequent-event-skips-times-in-abort"></a>

# A frequent event skips times in an abort or rollback

Open, and documented. Found while fixing the same for longer intervals.

**Cause.** MySQL never runs the times that pass while its scheduler is off. The leader runs the last one late only for an interval of a minute or more.

**Why it stays.** A late run cannot tell which time it stands for, and would start within seconds of the next regular run. Running every missed time would start a burst of concurrent bodies on the source. An event that has no further time does get its late run (`TestLateRunsSurviveALeaderCrash`).

**Test.** `test/repro/open/limits/frequent_event_skips_times_in_abort.py`.

<a id="latin1-programs-get-other-name-and-definer"></a>

# Programs of a latin1 client got another name and definer

Found by a tester, on real processes.

**Symptom.** A procedure `zählen` arrived as `zÃ¤hlen`, and a trigger with a non-ASCII definer failed with 1449 after the cutover.

**Cause.** MySQL prints some clauses of a program in UTF-8, joins them with the client's text, and labels all of it with the client's character set. The load converted the whole text from that.

**Siblings.** The binlog has the same mixture, so streamed routines, triggers, events and views were wrong too, and so were CREATE USER, ALTER USER and GRANT.

**Fix.** `source/program_text.go` splits the text, and only the client's parts are converted. The boundaries differ between SHOW CREATE and the binlog, and between 5.7 and 8; they were read from 5.7.20, 8.0.21 and 8.4.2.

**Test.** `TestProgramsOfOtherClientCharacterSets`.

**Cost.** A few more queries for each such program with a non-ASCII character.

<a id="nonconsecutive-failed-logins-lock-account"></a>

# Failed logins that were not consecutive locked an account

Found by an independent model's test.

The [first fix for account limits](bugs-accounts.md#account-limits-count-per-node) caused this. Each node counted the attempts that it heard of, and any could refuse, so one that had missed a successful login locked the account everywhere.

The count now has a version. A login adopts the newest copy among the nodes, updates it and sends it to them. Only a current node advances the version.

**Cost.** A second round trip. Simultaneous failures on different nodes may count as one.

**Test.** `test/repro/regression/nonconsecutive_failed_logins_lock_account.py`, which fails with the first fix.

<a id="outdated-login-runs-statement"></a>

# A login with a replaced password ran a statement when a partition ended

Found by reading, by a model that checked the security manual against the code.

A node without a quorum accepts logins against its own copy of the accounts. Only `local` reads [waited for the second check](bugs-consensus.md#dropped-account-logs-in-without-quorum). Any other statement, and a binlog request, skipped it and then waited for a quorum itself, so it ran if the quorum returned meanwhile. A dropped account could also read the process list.

**Fix.** Except for root, such a session can only use variables, run `KILL` and send administrative requests. Everything else waits for a quorum first, and then repeats the check.

**Root and administrative requests.** They were exempt at first, so root's replaced password committed a write when a partition ended. Removing root's exemption entirely would have left no way to read a node without a quorum. Root now keeps its `local` reads and the node's own reports, and every account the operations of `admin.OperationsWithoutQuorum`. The text of a read does not show a writing function, so the login is also confirmed where a session first reaches the leader. Test: `replaced_root_password_changes_nothing.py`.

**Local reads.** They use the node's copy of the accounts, since a node that is cut off cannot learn of a change. `local_read_uses_applied_accounts.py` runs the same steps on a partitioned MySQL 8.4 replica, with the same results.

**Cost.** A new connection to a node that is far behind gets 1290 for writes too.

**Test.** `test/repro/regression/dropped_account_logs_in_without_quorum.py`.

<a id="plugin-change-leaves-open-account"></a>

# A change of the plugin left an account open without a password

Found by an independent model's test.

`ALTER USER u IDENTIFIED WITH plugin` clears the password. MySQL 5.7, 8.0 and 8.4 also expire it; the cluster did not. It now does.

**Siblings.** An empty password was logged in that same form, which expired it on a replica or old source; it now has `AS ''`. MySQL logs `BY ''` without it, so the stream cannot tell the two apart. A tester showed that expiring both locks proxied accounts out, and that expiring neither opens the copy. The stream expires both, as a MySQL replica does, and the proxy leaves the decision to the source. The cutover copies the exact state. The report also held that a partial `REVOKE` after `GRANT ALL` removed the dynamic privileges. They still applied, but `SHOW GRANTS` omitted them.

A report that `PASSWORD EXPIRE NEVER` undoes the expiry did not reproduce.

**Tests.** `test/repro/regression/streamed_empty_password_is_expired.py`, `TestPluginWithoutAPasswordExpiresTheAccount`, `TestGrantsListDynamicPrivilegesAfterAPartialRevoke`. **Cost.** None.

<a id="program-ignores-definer-privileges"></a>

# Programs ignored their definer's privileges

Found by an independent model's test (`program_ignores_definer_privileges.py`).

**Symptom.** With only `TRIGGER`, an account read and overwrote any column. Programs kept running after their definer lost `TRIGGER` or `EXECUTE`.

**Cause.** Switching to the definer checked nothing, and `OLD` and `NEW` were plain variables.

**Fix.** Each invocation checks the definer, and each use of a row's column checks that column, also as an OUT argument. A routine's creator therefore needs MySQL's automatic grant, which was missing.

**Test.** `testTriggerDefinerPrivileges` and `testRoutineGrants` in test/clients/definer_privileges_test.go, which also runs on MySQL.

**Cost.** A privilege lookup for each invocation and column, not timed. The definer of an older routine may need a grant.

<a id="recreated-account-stays-blocked"></a>

# A recreated account stayed blocked

Found by an independent model's test.

Counts belong to a name and a generation, and a new account started at the same generation as the dropped one. A generation is now at least the time of its statement. The hourly counts had the same mistake.

**Test.** `test/repro/regression/recreated_account_stays_blocked.py`, which fails on 443ddc7.

<a id="revoke-all-keeps-grants"></a>

# REVOKE ALL ON *.* left grants

Found by an independent model's test (`revoke_all_keeps_grants.py`).

**Symptom.** The statement answered OK, but database and table grants and the grant option stayed.

**Cause.** It changed only the grant whose object is `*.*`, which is what MySQL 5.7 does. MySQL 8.4 removes every level.

**Fix.** It now shares the code of `REVOKE ALL PRIVILEGES, GRANT OPTION`. A statement streamed from 5.7 keeps the old meaning. `REVOKE ALL` on a database or table, and `REVOKE GRANT OPTION`, already matched MySQL.

**Test.** `testRevokeAllLevels` in test/clients/definer_privileges_test.go, which also runs on MySQL.

**Cost.** None measured; no format changes.

<a id="revoke-all-needs-every-privilege"></a>

# REVOKE ALL ON *.* refused an account with CREATE USER

A lead of an independent model's test, confirmed against MySQL 8.4. The statement was authorized like a partial revoke, and gave 1045. `CREATE USER` now suffices, as it does for `REVOKE ALL, GRANT OPTION`.

**Test.** `TestCreateUserPermitsRevokeAllOnEveryLevel`. **Cost.** None.

Two other leads were compared. A definer that had `EXECUTE` only through a revoked role behaves as in MySQL. An upsert's row alias needs no `SELECT` here, where MySQL gives 1143. That stays: the alias shows only the statement's own values, and a check would break programs that work today.

<a id="routine-created-through-role-outlives-revoke"></a>

# Routine created through role outlives revoke

Found by an independent model's test (`routine_created_through_role_outlives_revoke.py`).

**Symptom.** Trigger: SET ROLE to a role with ALL on the database (not a default role), CREATE PROCEDURE, then REVOKE the role. Result: the account has EXECUTE and ALTER ROUTINE of its own and drops the procedure. A streamed CREATE PROCEDURE adds the same grants.

**Cause.** An earlier fix introduced it. AddRoutineGrants (accounts/definer.go, a055027) uses set.GetAccess(creator), which ignores the session's active roles.

**Fix.** The session's roles count. A streamed statement does not name its roles, so its grant may differ until the cutover copies the accounts.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

<a id="small-privilege-differences"></a>

# Ten small privilege differences

Found by an independent model's test (`small_privilege_differences.py`).

**Symptom.** Any account lifted `sql_require_primary_key`, `10.0.0.5/24` admitted its subnet, a session's roles applied in its own definer view, and others.

**Cause.** Each was a missing or misplaced check. The roles applied because privileges were cached by account name alone.

**Fix.** Each now has the outcome that MySQL 8.4 gave. A routine whose definer is the caller keeps the roles, as it does there.

**Test.** `testStatementPrivileges` in test/clients/definer_privileges_test.go, which also runs on MySQL. `TestMatchPrefersTheMostSpecificHost` has the network.

**Cost.** None measured; no format changes.

<a id="system-user-objects-are-unprotected"></a>

# An administrator's objects were unprotected

Found by an independent model's test (`system_user_objects_are_unprotected.py`).

**Symptom.** The owner of one database could turn an administrator's INVOKER routine into a DEFINER one, and `SET_ANY_DEFINER` alone gave root.

**Cause.** No check looked at the definer's `SYSTEM_USER`, or at whether it exists.

**Fix.** sql/accounts/definer.go has the rules, found by running each kind of DDL and account statement on MySQL 8.4: naming such a definer, altering or dropping its routines and events, dropping its views, granting to it, and killing its connections; and error 4006 for adding or removing a definer's account. MySQL does not protect `DROP TRIGGER`, `CREATE OR REPLACE VIEW` or a rename, so neither do we.

**Test.** `testSystemUserObjects` and `testOrphanedDefiners` in test/clients/definer_privileges_test.go, which also runs on MySQL.

**Cost.** Accounts that did these things need the privileges now.

**What failed.** Requiring `SYSTEM_USER` for `KILL` even from an account with `SUPER`, as MySQL does, took something from operators and protected nothing: `SUPER` can remove the node. It counts as `SYSTEM_USER` for `KILL` only.

<a id="unkillable-event-blocks-later-terms"></a>

# An event that ignored its cancellation stopped all events

Found by an independent model's reading, and shown with a test executor.

At the end of a term the scheduler waited for its runs. If the node led again while one was in a statement that does not check for `KILL`, no event ran until that ended.

**Fix.** It waits for them only when the node stops. A run of an earlier term cannot commit, because its hook checks the epoch.

**Test.** `TestRunThatIgnoresItsCancellationDoesNotBlockTheNextTerm`.

<a id="weaker-privilege-checks"></a>

# Maintenance and temporary renames needed too little

Found by an independent model's test (`weaker_privilege_checks.py`).

**Symptom.** `ANALYZE TABLE` without `INSERT`, and the rename of a temporary table, succeeded.

**Cause.** The checks were missing.

**Fix.** They are added, also for `OPTIMIZE` and `REPAIR`.

**Test.** `testStatementPrivileges` in test/clients/definer_privileges_test.go, which also runs on MySQL.

**Cost.** None measured; no format changes.
