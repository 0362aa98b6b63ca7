# Review of changed tests

A model that wrote none of these changes read each diff. The table has every file of `test/faults`, `test/repro/regression`, `internal/consensus` and the guarantees that has lost lines since `96ea947`,
and every test that has changed since `8007cd98`. Files that only gained tests or assertions are left out. Other Go tests that changed before `8007cd98` were not read again.
The tests marked "restored" were written by the reviewing model, and had no second reader.

| File | Change | Verdict |
|---|---|---|
| `docs/reference/guarantees.md` | Four promises are new, and four limits are gone. Recovery beside empty disks and corrupt logs can wait for the operator. P7 has a condition on `--peers`. A planned leader change can give error 1213, and the archive's status notices a missing object within 15 minutes. | **Weaker** in those four places. The decision to wait rather than lose requires the first two. No decision requires the last two. Stricter elsewhere. |
| `test/faults/environment_test.go` | `waitUntilWhole` requires each node's role. | Stricter |
| `test/faults/zones_test.go` | It names its non-voter for that check. | Stricter |
| `test/faults/history/list.go` | It searches for a cycle after another violation too. | As strict: each former error is still returned. |
| `test/faults/large_transactions.go` | A comment | As strict |
| `test/faults/planted_switchover_test.go` | One mutation follows a renamed condition. | As strict |
| `test/faults/planted_test.go` | Three mutations follow the code. The read position's bug is not triggered during the load. The local read's mutation removes a second guard, and a unit test must catch the first alone. `Spilled/log_entry` runs a unit test instead of the suite. | **Weaker** for `Spilled/log_entry`. The suite has not reached that line since `d1ab8342`, before `96ea947`, and only another workload would. As strict otherwise. |
| `test/faults/proxied_mysql_test.go` | Errors 1152 and 1317 must overlap a switch in every run. | Stricter |
| `test/faults/sampler.go` | After the run's timeout, a node's errors are still checked. | Stricter |
| `internal/consensus/discovery_test.go` | A restored node must not serve alone. Its old copy then waited for the restore's confirmation, and no longer reached the poll. | Was weaker. **Restored** by `TestCopyOfAConfirmedRestoreWaitsForItsLearners`. |
| `internal/consensus/store_watermark_test.go` | The lone start needs a majority, as decided. The moved directory no longer reached the check for an old copy. | Was weaker. **Restored** by the subtest `old_copy`. |
| `internal/consensus/fault_test.go` | The test grants a waiver if a reboot meets two disks that it took itself. | **Weaker** in liveness, as the withdrawn rule for empty disks requires. Any other wait still fails. |
| `internal/consensus/old_disk_test.go` | With an odd node count, a reboot beside empty disks must wait, and gets a waiver. | **Weaker** in liveness by the same decision; stricter in safety |
| `internal/consensus/old_disk_model_test.go` | The poll must fail if the empty voters and the asker are a quorum. The former checks then run under a waiver. Membership changes are modelled. | **Weaker** in liveness by the same decision; stricter in safety |
| `internal/consensus/restore_test.go` | Two lone starts use `--trust-disk`. A new test requires the wait without it. | As strict; the lone start was the bug. |
| `internal/consensus/waiver_test.go` | A helper was extracted. | As strict |
| `auto_increment_series_across_leaders.py` | IDs must be distinct within each term. | Stricter |
| `backup_after_delta_keeps_source_password.py` | A sealed password fails too. | Stricter |
| `fenced_mysql57_grants_locks_like_a_replica.py` | Deleted, since it asserted K31. | Was weaker: no script checked that the second holder cannot write. **Restored** in the next row. |
| `rollback_ends_named_lock_holder_on_mysql57.py` | It has the deleted script's check of the rollback. It did not check that its holder got the lock. | **Restored:** it requires the grant, and error 1290 for the holder's write. |
| `finish_leaves_channel_after_leader_crash.py` | It also checks `replica_parallel_workers`. | Stricter |
| `large_keyless_json_delays_ddl.py` | The page count is a parameter, with the same default. | As strict |
| `local_read_uses_applied_accounts.py` | The login presents the access token. | As strict; the decision on accounts requires the token. |
| `replaced_root_password_changes_nothing.py` | The same | As strict: even with the token, each statement must fail. |
| `mysql_replica_diverges_like_the_cluster.py` | After `migrate wait`, the cluster must have the source's child row. | Stricter. `skipped_cascade_is_served_until_comparison.py` reads before the wait. |
| `streamed_ddl_lacks_session_settings.py` | The cluster must get the source's values without a command. It had asserted wrong values, then a refusal. | Stricter. `streamed_ddl_serves_values_of_other_settings.py` reads before the wait. |
| `mysql_write_depends_on_plan_or_cache.py` | Each result must be that of a plan of MySQL. Two cases are new. | Stricter |
| `nonconsecutive_failed_logins_lock_account.py`, `old_disk_of_rebooted_founder_never_rejoins.py` | An unused import each | As strict |
| `proxy_changes_session_state.py` | Error 1152 passes for two reads only, and the cutover may refuse only `rand_seed1`. | Stricter |
| `reboot_beside_empty_disk_needs_operator.py` | Deleted, since it asserted the withdrawn rule. | **Weaker**, as decided |
| `recover_completes_unfinished_rollback.py`, `recovered_rollback_leaves_events_disabled.py` | The lock holder stays busy, since a rollback ends an idle one. | As strict |
| `reserved_word_stops_old_source.py` | Three more statements | Stricter |
| `restore_on_one_member_stops_healthy_majority.py` | The last, lone start uses `--trust-disk`. | As strict; the lone start was the bug. |
| `switch_ends_blocker_of_proxied_write.py` | Two more cases, and a count of the writes | Stricter |
| `power_loss_in_restoring_source_loses_rows.py`, `relaxed_source_loses_rows_at_power_loss.py` | `waitid` awaits the stop of MySQL before its directory is copied. | As strict: the fault and the assertions are the same. |
| `internal/migration/mysql_load_test.go` | The fake source of `TestSnapshotOfBusySourceDelaysWritersAsItsPrivilegesAllow` matches the guard statement with its hint. | As strict |
| `internal/migration/stream/relay_log_test.go` | It counts the written GTIDs instead of the segments. | As strict: each further segment would add a GTID. |
| `internal/sql/engine/testdata/derived_parameter_types.txt` | A new transcript of the same name replaced all its cases. | Was weaker. **Restored**; the new cases are in `repreparation_for_other_number.txt`. |
| `internal/sql/engine/earlier_functions_test.go` | More patterns | Stricter |
| `internal/txn/model_test.go` | It continues with the transaction that `RollbackToSavepoint` returns. | As strict |
| `test/migration/mysql_check_test.go`, `mysql_partition_comparison_test.go` | `migrate status` and `wait` must fail exactly when they print a recopy command. | Stricter in the first's new assertions. Three calls that required success now accept that failure, beside a planted difference. |
| `drifted_myisam_table_is_readable.py`, `exchange_partition_serves_differing_rows.py` | `migrate wait` may, or in the second must, fail with the recopy command. | As strict for their bugs |
| `member_remove_counts_corrupt_voter.py` | The election timeout is 1 s. | The same assertions, but the default timeout is no longer tested. |
| `comparison_misses_hidden_virtual_entry.py`, `guessed_virtual_value_is_served.py`, `unsampled_virtual_entry_gets_global_settings.py`, `harness.py` | They failed once `migrate wait` reported their planted difference. `Cluster.follow` accepts that failure for the named table. | The same assertions. The reviewing model made this change. |
| `load_data_ignores_collation_of_variable.py` | It lost its binary and NULL cases, whose fix was undone, and gained the loads that this fix broke. | **Weaker** for those cases. `open/answers/prepared_statement_derives_other_types.py` shows the one with a typed NULL. |
| `test/repro/oracle.py` | Its connection allows `LOAD DATA LOCAL`. | As strict |
| `account_without_privileges_stores_no_fence.py` | It left `open/`. A refusal no longer passes, and an abort comes first. Its account has only listed grants. | Stricter. The former script passes too. |
| `leader_crash_discards_transaction_over_32_mib.py` | It left `open/`, and waits 60 s instead of 8 s for the log line that reports the replication. | The same assertion. **Weaker** in time: no test bounds how soon a large transaction is replicated. |
| `refill_of_many_myisam_tables_times_out.py`, `verify_during_rollback_stalls.py`, `resend_replaces_other_memory_table.py` | They left `open/`. | Stricter: they must now pass. |
| `open/progress/first_savepoint_keeps_locks.py` | Deleted for a scenario of `test/isolation`, which had no gap lock. | Was weaker. **Restored** by a scenario with the script's statements. |
| `open/progress/slow_follower_prolongs_end_of_ddl.py` | Deleted for unit tests that count the polls. It passed when run again. | **Weaker:** no test measures the latency on real processes. It could not fail CI before. |
| `open/loss/reverse_stream_overwrites_differing_row.py` | It lost its `verify` step, and shows the rest of K16. | **Weaker** for the former case: `differing_table_is_saved.py` requires the value in a saved table, not in its own. The former script still fails. |
| `open/answers/mysql57_functions_change_at_cutover.py` | It keeps the JSON number. | As strict: `earlier_functions_test.go` has the other two. |
| `open/answers/distinct_keeps_text_after_malformed_byte.py`, `named_lock_in_condition_without_rows_is_not_taken.py` | They show the forms that are still wrong. | As strict: `malformed_ascii_text.txt` and `named_lock_in_condition.txt` have the fixed forms. |
