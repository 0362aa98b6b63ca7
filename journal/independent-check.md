# Independent check

A model that wrote none of the product listed the promises of the design and the manual, read the test behind each, extended the
fault suite, and ran it on separate machines. [docs/reference/guarantees.md](../docs/reference/guarantees.md) has the list and the last run's figures.

## Runs before this check

| Run | Result |
|---|---|
| The first 28 seeds | No data violation. Clients got errors 1105 and 1317 during SIGTERM, and a load retried forever when an unselected database existed. Both were fixed. |
| 210 seeds, 2,982 faults | All passed. |
| 23 real power losses (9 of all five nodes, 9 of one, 5 of the upstream) | No violation in 45,489 acknowledged transactions. |

## What the suite did not check

| Gap | Added | Evidence that it can fail |
|---|---|---|
| No client used `AUTO_INCREMENT` or contended on a unique key. | Inserts and deletes on hot values of a unique key. Each value is a register, so the linearizability checker applies unchanged. | Planted: a new leader halves the counter; one duplicate in 256 is missed. |
| A snapshot had to be a prefix, but could be any prefix. | Snapshots lie on one growing sequence. A node never goes back, and a linearizable one has all earlier results. | Planted: local reads skip the catch-up. |
| Errors of snapshot reads were ignored, and "unknown table" was accepted in every phase. | Only documented errors, each only in its phase. | It flagged error 1317, below. |
| The source was never MySQL, so the reverse stream and the rollback met no random faults. | `TestMySQLTakeoverAndRollbackUnderFaults`, and `checktakeover --rollback`. | It found the lost fence, below. |
| No DDL and no `migrate verify` ran under faults. | An index is created and dropped every 2 s; a verification precedes the cutover. | No planted bug for either. |
| `checktakeover` throttled the load to 12 s whatever the phase's duration, so most faults of that phase hit the stream. | The throttle follows `--phase-duration`. | |

The planted local read passed twice before it was caught, and each miss was a hole in the harness:

1. A node with an old disk catches up in about 100 ms, and a sample is taken every 200 ms. A new fault starts such a node inside a partition.
   Local and linearizable samples also got separate clients, since the linearizable one blocks there for seconds.
2. A login that names a database makes a linearizable read, which hid the bug. The sampler now logs in without one and selects it with local reads.

## Findings

**A restart of MySQL lifted the fence (P8).** Two of the first eight seeds with MySQL that finished had failed: in one the source had a
transaction of its own after the final set, and in the other it accepted the checker's write. A `mysqld` started with `--no-defaults` ignores
`mysqld-auto.cnf`, yet reports `persisted_globals_load=1` and lists the value in `persisted_variables`. Every test server was started that way,
so no test had seen the fence survive a restart. The status showed nothing, and a rollback succeeded.

| Option | Decision |
|---|---|
| Refuse such a source | `--no-defaults` cannot be seen through SQL. `persisted_globals_load=OFF` can; it was only a note and is now refused. |
| Lock the application's accounts, which survives any restart | Rejected: it misses `root`, and changes what a rollback must restore. |
| Fence again on each new session, and report GTIDs that only the source has | Done. A window remains between the restart and the leader's reconnect. |

Test servers now start with `--defaults-file=/dev/null`, which reads persisted settings as a deployed server does. So the passing seeds say
nothing about `--no-defaults`, which [fencing.md](fencing.md) closes with a second fence. With normal options, the fence survived a real power loss of the source ten seconds after the cutover.

**Clock skew stopped the cluster.** Generated certificates were valid from one day before their creation. With two clocks set back by 28 and 56
hours and a power loss on all nodes, those two refused every peer. The other three could not poll three voters each, so there was no leader. No data
was lost. A machine that loses power may well lose its clock too, so certificates are now valid from 1970.

**Endless DDL starves the load and the verification.** On slow machines most seeds stopped making progress: an index change every 2 s invalidated
each snapshot of the table before it had been read. The first guess, a hung stream, was wrong; the lag was near zero. MySQL itself refuses to read
a table whose definition is newer than the snapshot, and holding a metadata lock instead would stall the source's DDL and the writes behind it.
The suite's DDL was then made to end with the other faults of a phase, which hid the fault. That was reverted, and the diagnosis was half wrong: MySQL
reads an old snapshot after an index change, and only our own check refused it. [resumable-load.md](resumable-load.md#recurring-ddl) has the fix.

**Error 1317 on the source.** Two of 48 seeds with MySQL saw it. The fence interrupts statements that wait for a row lock, on purpose and as the
manual says. The checker now accepts it from the source during the cutover only.

**Restart time after a power loss.** With 1 GB and about 1,500 transactions/s, nodes took from 1 to 7.5 s to open their directories after a power loss
on all five, and commits paused for 7.6 s. The cause was not profiled.

**A planted bug was caught only by chance.** The test that had to notice a log without `fdatasync` passed in the last run. With that bug it failed
in 6 of 12 repetitions, while two other tests of P1 each failed in 12 of 12. The planted test now requires both of those to fail.

## Runs during this check

Every machine had 8 virtual cores.

| Run | Result |
|---|---|
| Separate machines, built-in upstream | Stopped by the certificates. |
| 138 seeds, 48 of them with MySQL; 2,018 faults | 136 passed; two had error 1317. |
| Separate machines, MySQL 8.4, rollback; 21 faults | No violation in 52,502 acknowledged transactions. |
| 132 seeds, 72 of them with MySQL; 1,905 faults | All passed. |
| Separate machines, built-in upstream; 28 random faults, packet loss and slow disks among them | No violation in 42,658 acknowledged transactions. |
| `drivetraffic` on 1 GB; 5 power losses, one of all nodes during a snapshot transfer to a wiped disk | No violation. The transfer resumed with 336 of 604 MB left. |
| 210 seeds with the built-in upstream, one product commit before the last; 3,060 faults | All passed: 740,474 acknowledged transactions and 2.19 million other operations. |
| Separate machines, MySQL 8.4, rollback, on the same commit; 22 faults | No violation in 52,451 acknowledged transactions. |
| 204 seeds on the last product commit, 84 of them with MySQL; 2,981 faults | All passed. |

## Second check

The product had gained an event loop for reads, acknowledgements before the apply, transactions that spill, a new rule for old disks and
the schema fence. Again the checker had written none of it.

### Changed tests

| Change | Verdict |
|---|---|
| `TestRebootedQuorumWaitsForAFourthNode` became `TestRebootedQuorumWaitsForEveryVoter` | Stricter for safety: four rebooted nodes must elect nobody. That four of five recover by themselves is no longer promised or tested; with the override it is. The other changes in `consensus` only add checks. |
| The suite's DDL never pauses | Stricter. |
| The workload counts error 3989 as refused | Stricter for the data, since such a transaction must be absent. But it made 3989 an allowed error from every server at any time, and a valid answer of the cluster's own fence. Now only a source without an option file may send it, once the cutover has begun. |
| Test servers read an option file | Needed, or every test would get the schema fence and none the plain one. Both run in the suite. |

### Paths that no recorded client reached

| Path | Added | Planted bug that it catches |
|---|---|---|
| Reads on the event loop, during a takeover | On each node, a connection with only text and prepared point reads | Two in the loop's confirmation, through the test with the same kind of reader |
| A read directly after an acknowledgement | Counter writers that read back on the same or another connection | A read waits for one entry too few. |
| A row as a mutex | Appends with a plain read under a lock on another row | The wait for the earlier holder is dropped. |
| Transactions that spill | Updates of a whole table, sized for a log entry and for sstables | Rows, or index entries, are dropped. |
| Two old disks | A fault that leaves the only copy of some writes on a dead node | The earlier poll of a majority |
| The source between its restart and the leader's reconnect | A write every 5 ms | No schema fence; planted by hand, since it needs MySQL |
| The source after a rollback | It must accept a write in each database. | None |

Planting found two holes in these additions. The first payload size was just below the spill threshold, so the log entry path never ran. And eight seeds
passed without any schema fence: the clients had left the source, and the leader fenced it again before the final check.

### Findings

**A wrong clock ended the option of a rollback.** On seven machines, a node whose clock was 50 hours ahead compared the leader's commit times with its own clock
and purged each binlog file at once. It won the election after a power loss and pointed the reverse stream at itself. The source needed 27 transactions
that it had purged, and got error 1236 for good, although six nodes had them. The same faults on three and five machines passed. A leader that has
installed a snapshot or purged for space has the same gap without any clock.

| Option | Decision |
|---|---|
| Also age a file by the node's own time of writing | Done. It covers a wrong clock on any other node, and a step while the process runs. A step during a reboot looks like downtime. |
| Purge nothing until the process has run for the retention | Rejected: a node that restarts daily would never purge by age. |
| Give up the leadership | Rejected: it interrupts every client for the sake of one replica. |
| Point the channel at the other nodes in turn, and back once the source has passed the gap | Done. It covers every cause of a gap. |

**A false error in the log.** A transfer of leadership during the load logged "migration stopped", although the next leader continued. It is now logged once it is recorded.

**Three planted bugs did not always run.** The missed duplicate needed a committed id that is a multiple of 256. With a counter added, it never fired in 6 of 15 runs, and one
run with a single miss also passed. Each leader now misses its first duplicate and every 256th after it: 10 of 10 runs were caught. The bug in the sstable path
survived a run that ended after two large transactions, so every run now waits for three. The earlier poll survived once, when the node with the only copy
returned after 2 s, before the others had held an election. It now stays away for 6 s: 8 of 8 runs were caught.

**`TestPlantedResumeFromReadPosition` had failed once, without a log.** It passed all 14 runs here that got as far as a cluster. Another failed in the build, when the shared Go
cache was deleted under it. The cause of the first failure is unknown.

**Seven nodes in `TestRandomFaultsViolateNoGuarantee`.** Six such clusters in one process with two processors all reach the 60 s limit, since answers to a poll then take longer than
its timeout, which the tests shorten. So do six at commit `95ef8f9`. Two at a time, 48 of 48 seeds passed.

**Two seeds at once on two cores.** With the new clients, three seeds failed on the 20 s limit or the run's timeout, at statement latencies of up to 18 s. The large
transactions and their readers now pause in proportion to their duration. Then 14 of 14 seeds passed alone on two cores, about 15% slower than without the new clients, and 4 of 4 in pairs.

### Runs

| Run | Result |
|---|---|
| 432 seeds before the last fixes, 240 of them with MySQL; 6,040 faults | All passed. |
| 3, 5 and 7 machines; 500 MB, 600 transactions/s requested | The violation above on seven. Eight clients reached under 300 transactions/s, so their number now follows the rate. |
| The same with the fix, 1,000 transactions/s requested | No violation on three and five. The run on seven was stopped in its final comparison, which then read one node at a time. |
| The last runs | See [docs/reference/guarantees.md](../docs/internals/testing.md#last-run). |

## After recopy, the proxy, repair and reads on followers

### Violations

**A handler hid the need for the leader.** A follower finds that a query needs the leader when a stored function fails with an internal error. A handler for
`SQLEXCEPTION` caught it, so the statement succeeded without its write. Commit d233862 did that under autocommit, and reads on followers extended it to transactions
and to reads of changed tables. No fault is needed. Random scripts of 70 session statements, run on the leader and on two followers and compared, showed it in the
second script. Handlers in functions and triggers now pass on that error, and the one that asks for a new plan; the second case follows from reading and has no test.
The same scripts found error 1792 for a plain read after `SET SESSION TRANSACTION READ ONLY` in a writable transaction.

Two refusals on followers remain: a function whose first write comes after the first result row (1290), and functions of named locks in a `READ ONLY` transaction (1792).

**A repair during the final checks.** Seed 70645 failed with error 1290. The suite assumed that the replica comparison finds every flipped byte, but two in sstables
survived it, and the scrub restarted the node 8 s later. The node behaved as documented, and the fault had not ended. Requesting a scrub after each corruption would have removed the overlap of latent damage with other faults, which found
a real bug before. The suite therefore waits for a complete scrub only after the last corruption's phase. That also checks that all damage is repaired, which nothing did.

Reading found nothing in the cache of empty ranges, spilled locks, the incremental catalog, derived index files or the drain before a leader change. Neither did
concurrent clients with invariants on a queue, on 120,000 locked rows, on indexes built during large updates, and on triggers and foreign keys under random DDL.

### Changed tests

| Change | Second reading |
|---|---|
| `moveCorruptedNodes` | As strict: runs without corruption keep their victims, and three damaged disks are outside P7. A repaired node is never the only holder of a write in that fault. |
| The rollback is repeated until it succeeds | It had one attempt and no fault. It now has traffic and a failing leader, and keeps all earlier checks. |
| `TestTrustingAnOldDiskLosesAcknowledgedWrites`, `TestOldDiskUnderALiveLeaderCatchesUp` | As strict. They delete the witness, which now overrides the flag, to reach the same path with the same assertions. |
| `TestLoneMemberRefusesAnOldDiskUntilRecovered` | Stricter: the refusal must hold with the flag set. |

### Earlier open questions

- The two lengthened waits relax no limit. One prolongs an outage so that a wrong election can happen, and the other prolongs the run until each payload size has committed.
- `TestPlantedResumeFromReadPosition` failed again, because its mutation was anchored in an import list that had changed. It now adds a file. Four other planted tests failed in
  their build when the Go cache was deleted, and one when a rebase changed the sources. Any of these would explain the earlier failure without a node's log; none is proven.
- The timeouts of two seeds at once on two cores are not caused by the large transactions. Such pairs failed in 8 of 8 runs with the original pauses, and in 8 of 8 with the longer ones. The ten nodes
  saturated the cores, nearly half in the kernel, where first touching a page cost 15 µs. Waits then added up in the lock queues of the hot rows, to 20 s. Alone on two cores, as
  `make test` runs them, two seeds passed either way: in 143 and 190 s with the original pauses, and in 132 and 136 s. That is too little evidence to restore them.

### Runs

| Run | Result |
|---|---|
| 63 runs of the suite before the fixes | 62 passed, and seed 70645 failed as above. |
| Five machines before the fixes; 1.2 GB growing to 2.9 GB on disk, 768 MiB of memory, 599,354 transactions at about 1,600 a second, 16 faults | The checks after the cutover and the rollback passed. The program's timeout, which does not grow with the data, ended the comparison after the second cutover; over half of the run was comparisons. |
| The last run, with less data | See [docs/reference/guarantees.md](../docs/internals/testing.md#last-run). |

## The suite on the final code

A model that had written none of the product ran the suite on machines with 8 virtual cores, two runs at a time. It then wrote both fixes below, which have had no second reading.
No existing test changed.

| Commit | Runs | Faults | Failed seeds |
|---|---|---|---|
| `5e1f7d5`, run by an author, without MySQL 5.7 | 77 | 1,497 | 9112 |
| `0b908bd`, beside the processes of a benchmark | 104 | 2,031 | 310129, 310160 |
| `690f685`, with the first fix; some beside those processes | 152 | 3,051 | 320102, 320123, 320124, 320115 |
| `c8da460`, with both fixes; 17 runs had a machine alone | 51 | 949 | None |

**Error 1105 at a proxied login (9112).** A source connection that broke after the authentication, during the account query or the setup of session tracking, gave an error
without a number. It is now 1290, as for a break before that. A mock source that closes at each step of the login reproduces the message.

**A binlog file that could not be repaired (five of 64 runs with the built-in upstream).** After a snapshot installation a node begins a file at a transaction where no peer begins one.
The repair asks for the same file at the same position, so the scrub failed until the file expired, and the run timed out.

| Option | Decision |
|---|---|
| Accept it in the suite, since the manual states that a replica gets error 1236 | Rejected: four peers have the transactions, and the node reports corruption for a day. |
| Rewrite the event from a peer's file with other boundaries | Rejected: positions and dependency numbers differ, so it needs a second encoder. |
| Detach the file, and let the backfill restore its transactions | Done, if a peer has its first transaction and none has the same file. Until the backfill, which runs every 10 s, that file and the earlier ones count as purged. |

The five seeds then passed twice each, but a seed does not fix the timing: the logs of all 51 runs showed four replacements. The suite waits for the scrub, not the backfill, which only the unit test checks.

That fix compared only the files' names. Seed 1 later hung with `GOMAXPROCS=2`: a peer with a wiped disk had backfilled the first 80 KB of the same file, and the corrupt event was at 50 MB.
A peer's file now counts as the same only if it also ends at the same position.

**A cutover that did not begin (320115).** The machine had a load average of about 25. The catch-up and the verification took 3.5 minutes, and in the remaining two the phase stayed
`following`. The leader logged nothing in that time. At the end a comparison was opening a snapshot of the source. The run also reported a request without an answer, which may only be the run's own
timeout. The final data checks did not run. One hypothesis is that index DDL every 2 s on a growing table kept the lag high, or kept invalidating the comparison before the freeze. The logs cannot confirm it,
since the suite keeps only the last error of a repeated command. Five repetitions on other machines passed, and neither fix addresses it.
It was later [reproduced on one core and fixed](comparison-after-ddl.md#continual-ddl-starved-the-cutover).

**Second reading of `429adbf`.** It removes no check and changes no limit, and its wait is a new check: it found the binlog fault above. It is weaker in one respect. Latent corruption
no longer reaches the final checks, the rollback or the second cutover, so no seed covers a rollback with a corrupt binlog. The wait also trusts the node's own status.
