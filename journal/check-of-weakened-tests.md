# A check of weakened and intermittent tests

By a model that wrote none of the changes. All runs shared four saturated cores.

## Review

| Changed test | Rating | Reason |
|---|---|---|
| `history/list.go` | Stricter | Every earlier error is still returned. A cycle is now also sought beside it. |
| `TestPlantedResumeFromReadPosition`, `TestPlantedMissedDuplicateKey`, the planted event runs | As strict | The checkers must report the same violations. The first injects fewer faults, which makes that harder. |
| `TestPlantedLocalReadBeforeCatchingUp` | Was weaker | It removes two guards, and no test failed without only the first. `TestLocalViewFailsUntilTheNodeHasCaughtUp` now does. |
| `TestPlantedSpilledTransactionIsPartial/log_entry` | Weaker | A unit test catches the bug, and no longer the suite. The suite's workload does not reach that line. |
| `discovery_test.go`, `store_watermark_test.go` | As strict in safety | They require a wait where a lone start was the bug. Two of them now meet the wait for peers first, so they no longer reach the old copy's own check. Other tests of that package do. |
| `backup_after_delta_keeps_source_password.py`, `finish_leaves_channel_after_leader_crash.py` | Stricter | They also reject a sealed password, and a changed number of workers. |
| `nonconsecutive_failed_logins_lock_account.py`, `old_disk_of_rebooted_founder_never_rejoins.py` | As strict | Each lost an unused import. |
| `relaxSource` | Weaker only in a rate | The whole backlog must still be applied under slow syncs. A lag of 0 beside other traffic measures the disk. |
| `disconnected_call_keeps_locks_during_wait.py` | As strict for its bug | The waits last an hour or have no end, so 60 s detects them like 12 s. |
| `TestRollbackRaisesManyCountersBeforeItsFreeze` | As strict | It counts the counters that are raised before the freeze, where its script measured the freeze. |
| `proxied_write_behind_long_write_is_refused.py` | As strict | It also passes with its former sleep of 20 s. |

## Restored

| Test | Now |
|---|---|
| `TestDifferentialMigration` | `TestSerialTrafficNeedsNoRecopyAfterLeaderCrashes` runs its load and crashes with one session. It has the former assertion, and allows no recopy. With three sessions a recopy is correct. |
| `large_crashed_myisam_table_stops_rollback.py` | The rollback no longer waits for the repair, and the rows are counted. |
| `resend_empties_table_of_promoted_standby.py` | The link is cut after a number of bytes instead of a delay. It fails on the commit before its fix. |
| The sampler (K139) | After the run's deadline it ignores only that deadline's own error. |
| The proxy's fault test (K140) | Errors 1152 and 1317 must overlap a switch in every run. |
| `auto_increment_series_across_leaders.py` (K143) | The later leaders, except the last, may not repeat an ID within a term either. |
| `TestOpenBug` (K145) | An unexpected pass fails, unless the script depends on timing. |

## Unchanged

- K135 and K138 are limits of the product, and K141 needs separate machines.
- The runs in zones still omit the faults that break the quorum (K139), and CI's large transactions still slow down with the cluster (K140). Changing either would change a workload.
- A descending key may still scan 2.5 times its rows (K143). That bounds the cost of a split, and no row depends on it.
- K142 and K144.

## Intermittent tests

| Bug | Runs | Result |
|---|---|---|
| K125 | 27 new seeds on MySQL 5.7, and 14 on 8.4 | All passed. |
| K124 | Seeds 101 to 104 of the fault test on 5.7 | No worker stopped. In seed 104 one request had no response for 20 s, across a lost quorum and two more faults of leaders. Probably [DDL beside readers](bug-requests-exceed-20-s-in-fault-tests.md); a second run of that seed passed. |
| K119 | Seed 1 of `TestMySQLTakeoverAndRollbackUnderFaults`; `TestMySQLWithoutOptionFilesUnderFaults` twice | The latter failed once, probably for [several late runs](bug-event-gets-several-late-runs.md). |
| K121 | Its seven named tests, five times under the race detector | All passed. |
| K129 | `TestOnlineChangesKeepConcurrentWrites` under the race detector | One run had not ended after five minutes. It was applying the change log, in `checkUnique`. In a second run the writer was delayed by 12 ms for each row. Not fixed; see K80. |
| K130 | `TestBackupSurvivesDroppedConnections`, eight times | All passed. |

K120, K122, K123 and the other tests of K130 were not run.
