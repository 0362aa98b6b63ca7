# The state of the bugs

This page counts the work on the bugs of `96ea947`. The [README](../README.md#known-issues) lists the open ones for users. K ids are those of the list of known bugs at that commit.

## Counts

| Source | Scripts | Fixed or refused narrowly | Open |
|---|---|---|---|
| Reports at `96ea947`: loss | 92 | 92 | 0 |
| Security | 24 | 24 | 0 |
| Wrong answers | 65 | 62 | 3 |
| Progress | 78 | 78 | 0 |
| Three independent models' tests of `96ea947` | 26 | 26 | 0 |
| Six independent models' tests of the fixes | 21 | 12 | 9 |

One run of all 259 scripts of the reports, unchanged, on the last product commit gave 256 passes and those three bugs. Their controls ran only on earlier commits.

A refusal instead of a result is the fix for `ALTER TABLE ... ORDER BY`, `CONNECTION_ID()` as a default, two comparisons of dates with numbers, and the other new refusals in the changelog.
One attempt failed and was reverted: [K26](bug-returning-node-serves-lost-writes-of-the-same-term.md). [K5](bug-cutover-misses-unlogged-write-during-load.md) has no fix outside the freeze.

## Remaining losses

| Bug | State |
|---|---|
| `replay_of_earlier_release_ddl_differs.py`, `upgrade_leaves_archive_unrestorable.py` | **Regressions** of the fixes of values. A replay must know the release that logged a statement, and a rewrite of keys must start a backup. Not attempted. |
| `position_replica_skips_writes_after_local_account.py` | The fix of K46 misses it. Not attempted. |
| `resend_empties_table_of_promoted_standby.py` | **New** with `migrate resend`: a standby applies its two GTIDs separately. Not attempted. |
| K8 (`source_without_defaults_accepts_writes_before_finish.py`) | Fixed after `finish`. A stored fence before it was weighed and not built. |
| K17 (`leader_crash_discards_received_transactions.py`) | Fixed for planned changes. The crash was not attempted. |
| K7, K13, K15, K16, K134 | Partly fixed; no script shows the rest |
| K12, K20, K45 | Not reached; no script |

## Remaining wrong answers

| Bug | State |
|---|---|
| `table_expression_compares_month_name_in_table_collation.py` | **Regression.** Not attempted. |
| K21 (`invalid_date_*.py`), K40 (`malformed_text_*.py`), K34 | Partly fixed |
| K35, K36, `convert_tz_after_2037_differs_from_source.py` | Not reached |
| K25, K33, K42, K43, K44, K48, K51, K132 | Partly fixed; no script shows the rest |
| K23, K26 to K32, K37, K38, K41, K47, K49, K50, K52, K53 | Not reached, except K26; no script |

## Other open bugs

- **Regressions:** `trigger_writers_starve_flush_tables_with_read_lock.py`, `child_insert_waiting_for_gap_deadlocks_parent_update.py`, `disconnected_call_keeps_locks_during_wait.py` and `rollback_freeze_grows_with_upserted_tables.py`. The fixes that caused them stay, because those closed losses or wrong answers.
- **Security, not attempted:** K58 to K61, K64, K66, and parts of K54 to K57 and K65.
- **Progress, not reached:** K67 to K69, K71 to K73, K76 to K78, K80, K82 to K87, K89 to K92, K96 to K98, K101, K103 to K106 and K108 to K114, and parts of K74, K75, K81, K88, K93, K94, K100 and K102.
- **Intermittent tests:** K116, K117 and [the late runs](bug-late-runs-test-waits-for-an-outdated-set.md) have fixes. K119 to K130 were not tried.
  Each of these failed once on saturated cores, and is untraced: `TestMySQLTakeoverAndRollbackUnderFaults/seed2` (no response for 20 s in a cutover), `TestXATransactionsCannotCommitAfterCutover`,
  `TestRollbackIsRefusedWhileTheSourceCannotApply` and `aborted_cutover_ends_unrelated_transaction.py`.

## Changes to existing fault tests

No seed, workload or time limit of `test/faults` has changed. A model that did not write the change read each of these.

| Test | Change | Review |
|---|---|---|
| `test/faults`: `waitUntilWhole` | It requires the role of each node. | Stricter; only the model that took it over read it |
| `test/faults/planted_test.go` | A new argument of `RunEvent` | As strict |
| Five restore tests in `internal/consensus`, `restore_on_one_member_stops_healthy_majority.py` | The lone start was the bug. They now trust the disk, or require the wait. | As strict |
| `TestDifferentialMigration` | It runs `migrate wait` before it compares. | It now tolerates a needless recopy. |
| Four cascade tests, `mysql_replica_diverges_like_the_cluster.py`, `streamed_ddl_lacks_session_settings.py`, `mysql_write_depends_on_plan_or_cache.py` | They asserted a refusal or the bug, and now require MySQL's rows. | As strict |
| `TestSourceThatDiesDuringRollbackReturnsFenced`, the tests of a lagging source | They asserted a loss without consent, and `sync_binlog=1000`. | As strict |
| `replaced_root_password_changes_nothing.py`, `local_read_uses_applied_accounts.py` | They present the access token. | As strict |
| `TestComparisonFindsPlantedBugs`, `TestLateRunsSurviveALeaderCrash`, `TestBackupAfterFinishLacksTheSourcePassword`, and the Go tests that replace slow scripts | See their `bug-*.md`. | **Not yet compared** with their predecessors |

## Checks not yet made

- The cost of the fixes against `96ea947`, `make test-faults` with the planted bugs, and ten runs of each script that depends on a race
- A recorded history with a migration on the new code. Without one, 50,278 transactions on five nodes under faults showed no violation.
- A second reader for the twelve fixes that came from the tests of the fixes
- The new code with S3, encryption keys, pruning, a standby across an upgrade, or network partitions during a switch

## Leads

| Area | Lead |
|---|---|
| Rollback | After a timeout in `carryCounters`, `init_replica` kept its script with `sql_log_bin = 0` beside a running channel (seen once). Any failing `ALTER` there skips the later tables with only a log line. |
| Confirmation | A first cascade with over 4 MiB of keys marks an equal table as differing until a scan. `runCheckRound` may clear a mark that was set after its snapshot. Ambiguous records stay while `96ea947` leads. |
| Cutover | Two cutovers of 2,000 tables froze for 2 s. `sync_binlog` is not checked at the cutover. A `BIT(8)` that cascades into a `BIT(4)` stops the migration. |
| Standby | It follows any server at its source's address that has its GTIDs. |
| Dumps | `dump.Open` and `Dump.Read` do not compare GTID sets. A dump with `--force`, or `--where` and `--skip-comments`, may pass as complete. |
| Events | Error 1114 or a failed spill consumes a one-time event. One that reschedules itself repeats, and does not in MySQL. |
| DDL | `waitForResumption` may take an old interrupted job as proof that a later statement has not committed. DDL that MySQL rejects while parsing commits the open transaction here. |
| Upserts | After unique keys are dropped and added in one `ALTER`, a collision on both updates another row than in MySQL. |
| Accounts | A revoked account still gets the status on a cut-off node. |
| Membership | A leader of `96ea947` may drop the removed addresses that a newer one recorded. |
