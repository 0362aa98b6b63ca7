<a id="fixture-connects-to-a-foreign-port"></a>

# A fixture connected to a port that its test did not own

Found by a developer model, when `TestStoredDataOpens/format-1` failed once on a busy host.

**Cause.** That fixture's migration is completed but not finished, so the node connects to its source's port, 15841. Another test had reserved that port. The other ten fixtures are finished and connect to nothing.

**Fix.** The test reserves the port, and waits if another test holds it. The product is unchanged, so there is no cost.

<a id="generated-statements-with-another-seed"></a>

# The generated statements passed only with the default seed

Found by an independent model's review.

**Symptom.** test/enginetest failed with seed 8281, its bound on accepted invalid statements had been raised to 1/200, and two generators avoided known differences.

**Cause.** The text of `IF(c, integer, bit)` and names in `HAVING` differed. MySQL also rejects one valid outer reference with error 1247, but accepts `0 + column` there.

**Fix.** See [the values](bugs-queries.md#known-wrong-values) and [the invalid statements](bugs-queries.md#invalid-statements-are-accepted). The bound is 1/300 again, and that sum is
one of the equivalent statements. The generators now produce NULL keys and a plain `LOCATE`.

**Test.** `go test -tags mysql,gms_pure_go ./test/enginetest -seed 8281`.

## Unused seeds

Each has 30,000 statements. The seeds 9301 to 9303 and 9401 to 9403 fail with 15 differences. Each was traced by sending MySQL another form of the statement. The causes are model-labelled.

| Count | Form | MySQL gives Transload's answer |
|---|---|---|
| 3 | A join of a derived `DATE` with a value that has a time | With `(condition) + 0`, which prevents its rounding index lookup |
| 2 | `<= ALL` of JSON values, or of a date and text | If the subquery is correlated and the comparison is an operand |
| 2 | `LATERAL (SELECT DISTINCT ...)` in a scalar subquery with `ORDER BY ... LIMIT 1` | Without the `DISTINCT`, in one case after a reduction to that branch of its `UNION` |
| 2 | An outer aggregate in a derived table | If the value is a constant or a column |
| 1 | `NOT EXISTS` with an outer column in `HAVING` | If the condition filters a derived table instead |
| 1 | `NOT IN` with an outer group key in an aggregate, in `HAVING` | In the select list |
| 1 | `-0` in `INTERSECT` | For `0 - f` instead of `-f` |
| 1 | `LIMIT 1, 3` over two sorted rows | Without the `LIMIT` both give those rows; with it MySQL returns the first |
| 1 | A strict `DELETE` converts a string of another row, and fails only here | Not shown; it depends on the plan |
| 1 | `MAX(NULLIF(bit, n))` | No: this difference was ours |

<a id="scripts-share-mysql-tmpdir"></a>

# The scripts' MySQL servers shared one tmpdir

Found when `keyless_update_changes_other_row_on_source.py` failed once with error 1017 for a temporary MyISAM table.
A starting `mysqld` deletes the temporary tables in its `tmpdir`, also those of other servers. The scripts' harness now gives each server its own, as that of the Go tests does. The product is unchanged.

<a id="sysbench-test-ends-at-an-interrupted-lock-wait"></a>

# The sysbench test ended at an interrupted lock wait

Found by a run of CI on a busy host. `TestTakeoverFromMySQLUnderSysbench` requires that the fence stops sysbench with error 1290, but it ended with 1317.

**Cause.** The test was wrong. The fence [interrupts row lock waits](../docs/guide/cutover-and-rollback.md#cutover) with 1317, as it did in 443ddc7, and sysbench exits at its first unexpected error.

**Fix.** sysbench now retries 1317, as it does deadlocks. The test still requires 1290 and equal rows. A reviewer noted that an interruption before the cutover would then pass, so the test also requires that MySQL has counted none by then. The product is unchanged, so there is no cost.

<a id="t1-planted-resume-bug-is-missed"></a>

# The planted resume bug was missed in two of four runs

Found in earlier runs of the planted bugs.

`TestPlantedResumeFromReadPosition` used random partitions of 0.1 to 2 s. The bug shows only if one hits the leader, outlasts the election, and loses entries that the leader has appended.

**Fix.** Its fault now cuts the leader off until another node leads, and drops the held bytes. The mutation, the workload, the seed and the expected violations are unchanged. It caught the bug in six of six runs.

`make test-faults` also lacked the tag `mysql`, so it never ran five planted bugs. It now adds that tag if `MYSQL_PREFIX` is set.

<a id="t2-tests-fail-on-a-busy-host"></a>

# Tests that failed now and then on a busy host

Found in earlier runs of the suite, without output. The consensus tests were then run on one shared core, with pauses of up to 0.5 s. That repeated the failures marked "seen"; the other causes come from reading.

| Test | Cause | Change |
|---|---|---|
| `TestFollowerFetchesMissedFilesAndSkipsACorruptCopy` (seen), `TestMembersAreAddedAndRemoved` | **The system.** Reports expired by wall time, so after a pause of its own a node held healthy peers to be unreachable. It then ordered a snapshot, or refused a leadership transfer. | A report expires only when its timeout has also passed in ticks, like an election timeout. `TestPauseOfANodeExpiresNoReport` |
| `TestRemovalThatLeavesNoQuorumIsRefused` (seen), `TestLeadershipEndsUpOnANodeThatCanApply` (seen) | A peer call or the request timed out during a stall. The refusal is documented and right. | None; see below. |
| `TestFileThatFailsValidationIsDownloadedAgain`, `TestProposalHasAnOutcomeWhenNothingIsApplied` | They assumed that the leader they had found still led. Threads without CPU time for 100 ms cause an election. | None; see below. |
| `TestCorruptTemporaryFileRollsTheTransactionBack` | It polled for a file that exists for milliseconds. If it missed it, the statement rightly succeeded. | A failpoint holds the statement between the file's last write and its first read. |

No timeout, workload or seed has changed.

**Cost.** After a pause, a node may show a dead peer as reachable for one more second.

**Tried and undone.** The consensus tests repeated a step after a measured stall or a lost term, and then passed 25 of 25 times on two shared cores with the same pauses. A review found that weaker on liveness, so they are again those of 443ddc7. Each passed at least 119 runs without a failure, on 32 cores with a load average of about 80. A stall of the whole process for over 100 ms at the wrong moment can still fail them.

<a id="t4-takeover-on-two-cores"></a>

# The checked takeover does not finish on two cores

Found by [the check on separate machines](check-on-separate-machines.md), which was then repeated with more cores.

`checktakeover` ran again on one busy host, against MySQL 8.4, at a requested 2,500 tx/s. Each of five nodes had 512 MiB and two cores, which other work shared. Phases were shortened, snapshots were taken every 30 s, and a run was ended when the source had 7 GB. So these runs are smaller than the first.

| Database | Index DDL every 2 s | Result |
|---|---|---|
| 1 GB | Yes | Ended during the load |
| 400 MB | Yes | Not caught up after 100 s |
| 200 MB | Yes | The lag grew from 13,000 to 83,000 transactions in five minutes, at about 800 tx/s. |
| 200 MB | No | Caught up in 21 s at about 2,300 tx/s. Cutover, rollback and second cutover showed no violation. |

The host was half as busy during the last run. Still, `recurring_index_builds_outpace_stream.py` showed the same with index DDL alone.

**Cause.** The stream applies nothing during a build, and built an index even if the source had dropped it since. The [limit on a build](bugs-stream.md#index-build-outlasts-retention) keeps the stream's position, but acts only after half of the retention.

**Fix.** During a build, a second binlog connection reads ahead for the table's next statement (`stream/ddl_lookahead.go`). If planning both gives the original definition, the build is cancelled and both GTIDs commit without the index (`stream/skipped_index.go`).
A record between the two lets a new leader skip the second. A build thus lasts no longer than its index does on the source. The stream's own queue could not serve for this, because it is bounded by bytes of rows.

Three cases need care between the statements. A source that loses the second one has the table copied again. A verification against a replica's snapshot is retried. A leader of an earlier release refuses the `DROP INDEX`, and so copies the table again.

**What failed.** At first the table also kept its version. A comparison that had read the source's definition with the index then recorded a lasting difference.

**Test.** `TestIndexThatTheSourceHasDroppedIsNotBuilt` replaces the script, which passes but depends on the host's speed. The check on separate machines was not repeated.

**Cost.** During a build of over 20 ms, the source sends its binlog twice, up to the table's next statement and for one more second.

**Remaining.** Recurring rewrites (`test/repro/open/progress/recurring_rewrites_outpace_stream.py`), and indexes with other DDL on their table before their `DROP`. Two rewrites cannot be skipped as a pair, because a conversion can change values.
Copying such a table again instead does not converge either, since each further rewrite restarts the copy.

<a id="t5-fault-suite-was-loosened"></a>

# The fault suite had been loosened, and lacked kinds of requests

Found by an independent model's review. The existing runs keep their workloads and seeds, so the stricter forms are separate runs, which `-extended-seeds` and `make test-faults` select.

| Gap | Now |
|---|---|
| Large transactions slowed down with the cluster | Their pauses are fixed in `TestExtendedTakeover` and `TestExtendedMySQLTakeoverAndRollback`. |
| Corruption was repaired before the rollback | The latter flips bytes during it. |
| Errors 1180, 1213 and 1290 were allowed without a fault | `TestRequestsSucceedWithoutFaults` allows a refusal only for a transaction that holds one lock and asks for a second. Under faults they remain allowed at any time. |
| The proxy test ignored every 1152 and 1317 | With `-extended-seeds`, the request must overlap a switch, which lasts until every node serves again. |
| No stored function, `CALL`, table without a key or MyISAM table | `tokens_test.go`: each request writes two rows, which must agree with its outcome. |
| No transaction spanned a switch | Each server holds a locking read from before each cutover and rollback, and writes its result afterward. No update may be lost. |

**Results.** They found no violation. Their MySQL source restarts by a clean shutdown, because its own MyISAM tables do not survive a crash. Two runs failed at first on MySQL's error 1053 during that shutdown; it is now allowed, from the source and in those runs only.

**Limit.** No planted bug exercises the new clients, and 443ddc7 passed one run of `TestExtendedTakeover`. `TestEachOutcomeAllowsOnlyItsParts` checks only their rule.

<a id="t6-consensus-timeouts-were-raised"></a>

# Two consensus tests got longer election timeouts

Found by an independent model's review of 0733275, which raised them from 100 ms to 1 s in `TestFileCorruptedBeforeApplyIsDownloadedAgain` and `TestOnlyAnEqualDerivedFileReplacesADownload`.

That change hid a weakness of the system: a paused node held its peers to be unreachable. It is [fixed and tested](bugs-tests.md#t2-tests-fail-on-a-busy-host). Both tests keep 1 s. They assert file contents and whether a download happened, and no duration. An election would void their setup, so 100 ms would add only false failures.

**Open.** Under the race detector, with 32 clusters at once on a host at four times its capacity, the package reported no data race, but 17 cases ran into timeouts. That run was not repeated with less parallelism. CI does not use the race detector.

<a id="t7-operations-lacked-fault-tests"></a>

# Operations without a test under faults

Found by an independent model's review.

| Gap | Test |
|---|---|
| The race that e642da7 fixed | `TestCommittedTransactionIsNoSourceWriteBeforeItsApply` |
| Concurrent reservations of disk space | `TestConcurrentLargeTransactionsDoNotShareSpareSpace` |
| Backups | `TestBackupsUnderFaults` restores each full and incremental backup that succeeded, and compares it with the clients' record. |
| Membership changes | The [extended runs](bugs-tests.md#t5-fault-suite-was-loosened) remove and add a member while another crashes. |
| Three and seven nodes | Their seeds take three, five and seven in turn. |
| `migrate promote` | `TestPromotionUnderFaultsLosesNoWrite` |
| Recopy | Their MySQL source writes a table in statement format just before the faults of the stream. |

The first two fail without the code that they check. None found a new bug.

<a id="t8-tests-skip-or-end-early"></a>

# Tests that skipped or ended early

Found by an independent model's review.

| Case | Result |
|---|---|
| `TestMySQL57EventStartedUnderTheFenceIsNotRepeated` skipped if its setup took 15 s | It repeats the setup with twice the delay, and fails above two minutes. |
| The full-disk tests skip where they cannot mount | Unchanged. They ran and passed where mounting is allowed, and tests with injected file systems always run. |
| One session of program seed 902 ended early | Not repeated: all eight sessions ran to their end, with 46,006 equal statements and three differences. Two show MySQL's false error 1048 after a NULL. The third follows a NULL too, inside a handler, and was not traced. |
| Six files of MariaDB's suite ended early | Not examined, because that script is not in the repository. |

<a id="test-in-process-loses-its-mysql"></a>

# TestInProcess once lost its MySQL

Found by a developer, in one of three runs. Only the end of the output was kept: the server refused connections.

**Likely cause.** One subtest kills and restarts the shared server. mysqld aborts if another process has got the ID in its old `mysqld.sock.lock`, which a busy host with 32,768 IDs can cause, and every later subtest then gets that error. Writing a live ID into the file reproduces the abort. The failed run cannot confirm it.

**Fix.** Commit 958ab32 removes that file before a restart. A failed test now also logs the exit status and error log of a server that has exited.
