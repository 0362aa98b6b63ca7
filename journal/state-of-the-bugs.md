# The state of the bugs

This page counts the work on the bugs of `96ea947`. The [README](../README.md#known-issues) lists the open ones for users. K ids are those of the list of known bugs at that commit.

## Counts

| Source | Finds | Fixed or refused narrowly | Open |
|---|---|---|---|
| Reports at `96ea947`: loss | 92 | 92 | 0 |
| Security | 24 | 24 | 0 |
| Wrong answers | 65 | 65 | 0 |
| Progress | 78 | 78 | 0 |
| Three independent models' tests of `96ea947` | 26 | 26 | 0 |
| Six independent models' tests of the first fixes | 21 | 21 | 0 |
| Three independent models' tests of `22d425c2` | 33 | 33 | 0 |
| Six independent models' tests of the fixes after it | 37 | 37 | 0 |
| Three independent models' tests of `a400a097` | 26 | 26 | 0 |
| Five independent models' tests of the fixes after it | 26 | 25 | 1 |
| Three independent models' tests of `585ffff7` | 20 | 20 | 0 |
| Four independent models' tests of the fixes after it | 22 | 21 | 1 |
| An independent model's check after the last fix | 1 | 0 | 1 |

The changelog lists the refusals. Several fixes are partial, and their rest is below. Of the 22 finds in the latest fixes, 19 were regressions and five were losses. The latest testers still found new bugs.

## Remaining losses

The scripts are in `test/repro/open/loss`, and those for placeholders and variables in `answers`.

| Bug | State |
|---|---|
| K8: after a restart without its options, the old source accepts DDL before 8.0.22, and writes behind a long reader | [Three attempts](bug-source-without-defaults-accepts-writes-after-finish.md) were undone. An account that cannot store the fence is refused. |
| K16: the reverse stream overwrites a differing row | [Partly fixed](bug-reverse-stream-overwrites-differing-row.md): a comparison saves the table, and an overwritten row is saved from its before image, where the source logs that. |
| K17: a leader crash discards what it has received from a lost source and not yet replicated | [Fixed](bug-leader-change-discards-received-transactions.md) once a large transaction is copied. The last 2 s are argued to have no fix. |
| A reused placeholder that gets a number and then a text can change other rows | [Fixed](bug-placeholder-keeps-type-that-mysql-forgets.md) for all generated sequences, except for a value that is no date beside a date |
| After a rollback, MySQL derives the type of a proxied statement's user variable again, and can round it | [Partly fixed](bug-proxy-move-retypes-user-variable.md) for statements that were prepared on the cluster |
| `two_old_disks_with_old_peers_lose_writes.py`, K12's memory image, K47's reverted setting | Argued to have no fix |
| [K5](bug-cutover-misses-unlogged-write-during-load.md): an unlogged write after the comparison | [Detected](unstreamed-writes.md) where `performance_schema` shows the assignment |

## Remaining wrong answers

The scripts are in `test/repro/open/answers` and `limits`.

| Bug | State |
|---|---|
| K28 (stored values after an upgrade), K32 (an administrator's or a role's global `SELECT`), K35, K42 (hidden defaults of 5.7), K73 (a corrupt functional index on the old source, unless an open session shows the other zone), `LOAD DATA` into a NULL variable, the gap of `REPLACE`'s primary key | Attempted without success |
| `JSON_VALUE`'s fractions; K23; K37; K38 in groups and under `OFFSET`; K40; invalid dates; `GET_LOCK` in conditions; rejected DDL; K34's descending scans; skipped event times; K43 for result types, `sql_mode`, a database's collation and an event's definer | Partly fixed; the rest was not attempted |
| K30, K31's 500 ms, K58 on a cut-off node, K59, READ UNCOMMITTED, `READS SQL DATA` in a replay of `96ea947` | Argued; no attempt was built |
| K7 | A joined `DELETE` matched no plan in 10 of 6,750 cases. Three left other rows; one of those is MySQL's under a hint, and two are untraced. |
| **Worse than `585ffff7`** | About 1 in 1,000 to 3,000 generated sequences with mixed types for one placeholder; after a takeover from 5.7, a text in `WHERE a / ?`, JSON `1.0` in a row list, and an indexed `STR_TO_DATE` of February 30; an index hint with `i` matches `İ` |
| [K27 and K29](bug-remains-of-earlier-releases.md), K51's rest | Weighed; no script |
| K49's rest, K52, a strict `DELETE` of an invalid indexed date, a number beside JSON in `COALESCE`, a prepared `TIMESTAMP` literal with an offset | Not reached |
| K53, and `FOUND_ROWS()` after `OFFSET` | Not reached; no script |
| K126 | Its eight seeds gave 23 differences. One is fixed, one is ours and open, eight are MySQL's, and 13 have forms that were traced earlier. |

## Other open bugs

- **Promises that are narrower than at `96ea947`.** CORE-5 and P9: K134's rule is withdrawn, so the cluster waits for the operator after a reboot beside an empty disk, a detected old copy, or a corrupt log that may be the newest.
  P7 needs a current `--peers`. TXN-13 and DDL-2: a transaction's first read of a table waits for the commit of DDL, as in MySQL, because DDL passed readers otherwise. A planned leader change can fail a transaction whose commit ID is old, and the archive's status notices a missing object only after 15 minutes.
- **Promises that are stronger than the product.** A hidden default of 5.7 does not arrive, READ UNCOMMITTED is not InnoDB's, and some session state cannot move through the proxy. The README lists each.
- **Costs of fixes for losses, which stay.** The stored fence gives error 3989 to some writes, and takes about 14 s for 500 tables on MySQL 5.7, outside the freeze. A parent with a child outside the migration cannot lose a key while the old source is down.
  Saved tables use the old source's disk. A long event in any database delays a cutover with `--external-fence`.
- **The way back** rebuilds what the old source has rejected. Generated DDL ended in an equal rollback for 37 seeds on 8.4, 15 on 8.0.28 and 52 on 5.7. It is refused while the source rejects an object's present definition too, or a statement on a database.
- **Security:** parts of K56, K61, K64 and K66.
- **Progress, attempted:** [K110](bug-concurrent-spills-exceed-memory.md), [an event of 5.7 with an earlier collation](bug-event-with-earlier-collation-refuses-cutover.md), and [a false difference in letter case](bug-verify-reports-index-whose-letter-case-changes.md).
- **Progress, not reached:** K67 to K69, K71, K72, K76, K77, K80, K82 to K85, K87, K89, K90, K96, K101 to K103, K106, three forms of `637b8e9`'s DDL in a replay, and parts of K74, K75, K81, K86, K88, K100, K104, K108, K111, K112, K114 and of the locks after the first savepoint. K113 did not reproduce.
- **Intermittent tests.** These have fixes: K116, K117, K127, [the late runs](bug-late-runs-test-waits-for-an-outdated-set.md), [a withheld commit](bug-source-withholds-commit-during-heartbeat.md), [the relaxed source](bug-relaxed-source-test-waits-for-no-lag.md),
  [`migrate wait`](bug-wait-returns-before-the-last-transaction.md), [a closing session](bug-slowly-closing-session-counts-as-direct-client.md), [a full follower](bug-dropped-table-stays-on-full-follower.md), [several late runs](bug-event-gets-several-late-runs.md), [concurrent founding](bug-init-fails-behind-slow-queries.md) and `TestLoadFromReplicaReadsNoRowOfTheSource`.
  K121, K124, K125 and K128 [did not reproduce](check-of-weakened-tests.md). K129 does on saturated cores. K120, K122, K123 and most of K130 were not tried.
  Two runs of the MySQL fault tests on saturated cores had a request without a response for 20 s. A long freeze and DDL's wait for readers are the inferred causes; both were shortened.
  `CheckNoRepeatedRun` would flag a correct late run that starts after the event's next time. That was reproduced on MySQL 8.4, and the checker's rule is unchanged.
- **Weakened tests and promises:** K131, K134 and K145 are fixed, and K132, K133, K136, K137, K139, K140, K143 and K146 partly. K135, K138, K141, K142 and K144 still hold.

## Changes to existing tests

No seed, workload or time limit of `test/faults` has changed. [A review by file](review-of-changed-tests.md) covers the fault tests, the scripts, the consensus tests and the guarantees.
This table has the other tests. Each review is by a model that did not write the change.

| Test | Change | Review |
|---|---|---|
| `TestDifferentialMigration` | It runs `migrate wait` before it compares. | **Weaker.** `TestSerialTrafficNeedsNoRecopy` and `TestSerialTrafficNeedsNoRecopyAfterLeaderCrashes` have its former assertion for one session. |
| `TestComparisonFindsPlantedBugs` | It lost the cases of the one-pass check. | The same kinds of damage |
| `relaxSource` | It awaits a lag of 0 after the slow syncs end. | Slightly weaker; no check of data is lost |
| `TestLoadFromReplicaReadsNoRowOfTheSource` | It ignores the comparison's digests. | Weaker only in that |
| `executeUnlogged`, `TestFenceSurvivesRestartAfterFinish`, three tests of 5.7's events | They follow the stored fence and the disabled events. | The same assertions, or nearly |
| Three tests of `internal/txn`, five cases of `TestMySQLContradictsItself` | They asserted the narrow locks, or tested only MySQL. | As strict |
| Four cascade tests, three scripts that asserted a difference, the tests of a lagging or dying source, two scripts that now present the access token | They asserted a refusal or the bug. | As strict |
| `TestLateRunsSurviveALeaderCrash`, `TestBackupAfterFinishLacksTheSourcePassword`, three scripts of the proxy and reserved words | See their `bug-*.md`. | Stricter |
| Four former expected failures | They had longer time limits, or none. Two now count work instead of time. | [As strict for their bugs](check-of-weakened-tests.md) |
| The fault suite's sampler, `isInterruptedBySwitch`, `TestOpenBug`, `auto_increment_series_across_leaders.py` | They regained the assertions of K139, K140, K143 and K145. | Stricter |
| `TestSQLCannotLiftRollbackFence`, `TestRollbackIsRefusedWhileTheSourceCannotApply`, two scripts of an unfinished rollback | A rollback now ends an idle lock holder before its freeze, so their holders stay busy. | As strict |
| `runbook_grants_let_cutover_stall_source.py` | It counts only the fence statement's error 1205. It had failed once, probably for a `GET_LOCK`. | As strict for the fence |
| `TestLockingScanBlocksInsertsOnlyUpToTheAdjacentRows`, `TestAccessCombinesLevelsAndDefaultRoles`, one case of `TestMySQLContradictsItself`, the fixture of `TestRestoredClusterLeavesTheSourceAlone` | They asserted other behavior than MySQL's, or a state that cannot occur. | As strict |
| `rollback_leaves_orphans_in_excluded_table.py`, `rebuild_drops_undetected_rows_of_source.py` and other scripts that left `open/` | They now require the refusal, or the saved table. | As strict. The first accepts error 1235 where MySQL cascades, and the second lost its control. |

## Checks

The last product change is `7b5deb1d`. The checks shared 32 cores, at a load average of up to 250.

| Check | Result |
|---|---|
| Recorded histories under faults at `a400a097` and `de99e2c4`, by models that wrote no fix | 38, with over a million acknowledged transactions: 3 to 7 nodes, torn sectors, migrations, upgrades, and a standby with the archive. None was lost or repeated. |
| The same after the last product change, with takeovers from 8.4 and 5.7, rolling upgrades, and the data and backups of `96ea947` and `637b8e9` | About 272,000 acknowledged transactions, and 553,000 at `08aa1e42`. None was lost or repeated, and all earlier data opened whole. Writes paused for at most 0.32 s in cutovers and 0.75 s in rollbacks, or 3.4 s and 7.0 s under overload. Thirty cutovers failed for the checker's timeout or a lost connection, and later ones succeeded. Six writes on the source waited 3 to 4 s beside the application's DDL. MySQL 5.7 itself omitted rows in two runs, and 8.4 skipped a cascade, which the cluster repaired. One switchover was refused for a difference that `96ea947` had recorded. |
| The 259 scripts of the reports | 258 pass. `remedy_for_differing_table_drops_writes.py` [cannot run](bug-remedy-for-differing-table-drops-writes.md), nor can its control. The control of `grant_beside_drop_table_stops_old_source.py` failed once, for a rollback's timeout, and passed alone. |
| The 23 scripts for losses and security that have threads or repetitions | All passed in each of ten further runs. |
| The 347 scripts of earlier bugs and limits | 339 pass. `many_tables_prolong_cutover_freeze.py` failed in two of three runs, with a freeze of about 2 s for 8,000 tables against its limit of 1.5 s. The third, on idle cores, took 0.52 s, beside 0.55 s for `585ffff7`; the cause is untraced. Three need binaries that were not built, and `old_members_keep_serving_after_recover.py` needs the withdrawn lone start. Three of `limits` show their documented differences. |
| The planted bugs, at `08aa1e42` | All 24 tests pass. |
| The fault suite with the built-in upstream | 121 of the 200 seeds ran, and two failed. In seed 172, all writes of the upstream waited 2.0 to 2.2 s, as in K122. A concurrent run had a wait of 1.94 s, so the host is the inferred cause. In seed 8, a `CREATE INDEX` had no response for 20 s, across two leader crashes and the loss of a majority. |
| Its other runs | 16 with MySQL 8.4, one with 5.7, four through the proxy and 16 of 18 extended ones pass. Both failures are of `TestExtendedMySQLTakeoverInZones`. Seed 201 reached its timeout of six minutes (K123). Seed 202 reported a repeated run of an event; see below. |
| `make demo` | It passes. |
| Cost | [Measured](cost-of-the-fixes-since-96ea947.md) at `de99e2c4`, and not since |

In seed 202, a rollback had interrupted the event's run, and lifting the fence took over 10 s, which is the event's interval. So two times were due when the source's scheduler started,
and `CheckNoRepeatedRun` attributes both runs to the later one. Its rows were not kept, but [a reproduction](bug-event-gets-several-late-runs.md) gives the same report for runs of two different times.

Never done: all 200 seeds of `make test-faults`, real clock steps, and TLS to a store. Some new unit tests and transcripts were never seen to fail without their fix.
Three small fixes were read by a tester and not run: column grants of 5.7, a stale virtual value in an upsert, and the `SET` clause of `LOAD DATA`.

## Leads

| Area | Lead |
|---|---|
| Stream | `promote` lacked the `XA COMMIT` of an XA transaction of over 4 MiB, and said so (seen twice). A restored backup did not apply its relay log (seen once). A discard that races with a relay copy may leave chunks on disk. A follower that gets a leader transfer in a race may skip the check for received transactions. |
| Rollback | Saves of differing tables start when the whole `verify` ends, and a leader change forgets the pending ones. A kill of MySQL 5.7 during a rebuild's `DROP TABLE` once left it unable to start. Each removed key of a parent with an external child costs a lookup on the source: 27 s for 40,000 rows. Under writes and DDL, a rollback to 8.4 throttled commits for up to 18 s before its freeze. |
| Cutover | A few proxied errors 1317 and 1290, and one stall of the source's writers for 40 s beside DDL, are untraced. On 5.7, three cutovers timed out after a `KILL` of the probe's `STOP SLAVE` (once in 160 tries). |
| Confirmation | Ambiguous records stay while `96ea947` leads. |
| Consensus | A removal beside undetected corruption of a table file was not tried. |
| Accounts | MySQL denies `UPDATE ... WHERE` with `UPDATE` on the database and `SELECT` on the table, against its manual. `CURRENT_ROLE()` omits a revoked active role, which MySQL lists. |
| Locks | `FOR SHARE` through a covering index waits for more writers than in InnoDB. With `autocommit=0`, error 1568 differs after `SAVEPOINT` in a procedure or DDL on a temporary table. |
| Values | 127 of 1,500 random patterns differ from 5.7's `REGEXP`. The seven that were read have `{0}`, which MySQL rejects. |
| Upgrade | In a rolling upgrade, a function whose value has changed can give two answers in one transaction, whose reads run on two nodes. The wait of the key check for every member is not covered for a mix of three releases. |
