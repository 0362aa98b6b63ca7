# State of the growth

The baseline is 89daf07a. This is the state after the second of four stages. No issue is resolved. Unless a row says otherwise, a figure is one run on a busy host.

## Lost or wrong

Independent checks of [storage and traffic](check-of-storage-and-traffic-changes.md), [the comparison and the way back](check-of-comparison-and-reverse-changes.md) and [full-text search](check-of-full-text-search.md) found 13 bugs in the second stage's code, and all are fixed.
One was a silent loss, in a rollback to MariaDB. One let an old disk vote, one made wide rows unreadable on a follower, and three gave other rows or values than MySQL's search. The checkers wrote most fixes; only those in `consensus` were read by someone else.
The first stage's checks, of [the cluster](check-of-cluster-changes.md), [the migration](check-of-migration-changes.md) and [SQL](check-of-sql-changes.md), had found eleven.

| Weaker than at 89daf07a | |
|---|---|
| A planned stop beside a dead voter | If a remaining voter then fails too, [recovery waits](containers.md#cost) for up to 45 s, and in a container for the operator |
| A [predicted `UPDATE`](predicted-statements.md) on a follower | It is acknowledged under a global read lock, and on a follower that is cut off after a `REVOKE`. Its commit is not. Its error can arrive as 1213 at the next statement. |
| The backup before a cutover | It may upload for 30 s. It was limited to 15 s in all. |
| The checker of events | It would miss a repeated run while a late copy of that event exists and never runs. It needs each run's own name. |

| Still open | |
|---|---|
| Placeholders, variables and `JSON_VALUE` | A non-strict `date > ?` with a value that is no date selects other rows. `JSON_VALUE` drops a fraction in virtual columns and [a few other positions](bug-json-value-rounds-and-parses-differently.md). A rollback can retype a variable of a `PREPARE` from before the cutover. |
| New errors 1235 | They hit 16 of 18,000 generated executions that were right, each with a placeholder as a whole select item |
| `sql_log_bin = 0` | Missed in a prepared statement whose session has ended, and on MariaDB. [No default can detect that](unstreamed-writes.md#what-no-default-can-detect); `migrate verify` finds it. |
| MariaDB | A swap of the names of temporary tables that hide migrated ones is applied to the latter; the comparison refuses the cutover. |
| A rebuild that outlasts the pin's budget | It may never finish under peak load if the receiver's disk lacks room for [the log of that time](log-during-transfer.md) |
| P10 | A node that is paused within a proxied transaction [keeps its row locks](check-of-cluster-changes.md#recorded-histories) on the source. That may explain two waits of 3.2 and 4.5 s in a fault run. |
| A standby's full-text search | It uses the built-in stopwords, also if its primary has others |
| A blob file | Pebble panics if a read fails in the middle of its rewrite |
| A snapshot's source dies in a rolling upgrade | A running majority can wait while the surviving voter runs 89daf07a |
| Unexplained: waits | A write on the source waited 3 s in a fault run. A rollback to MariaDB took 105 s once. A node that started from a copied directory failed its first 15 s twice in about 60 starts. |
| Unexplained: a start | Three times, a single node did not answer within 60 s, and its log was lost. Concurrent test runs did not share their port locks then. 4,400 further starts did not show it; the harness now prints the log. |
| Unexplained: a rollback | Once, [its freeze timed out](one-comparison-state.md#tests) beside an idle transaction on the old source |
| Unconfirmed: a full disk | Once, inserts were still refused 12 s after a `DROP`. A likely cause is fixed: an abandoned compaction kept its file open. |

[The state of the bugs](state-of-the-bugs.md) has the earlier ones.

## Full size

Landed: [one merge for each index](single-index-merge.md), [cheaper digests](upstream-cost.md), [compression where it is faster](load-network.md#when-the-sources-cores-limit-the-reads), and a cutover that [bounds the unarchived bytes](limits-at-size.md).
[The runs](full-size.md) have the tables. Their rows are computed, so they say nothing about MySQL or a disk's bandwidth.

| Must show | State |
|---|---|
| 1. One host | **Unfinished.** It loaded 1.5 TB in 11 minutes, and was stopped at 22% of a comparison that extrapolates to 28. The nodes' cores limit that: the check of the indexes reads large cells that it does not need. It needs the whole host for about 50 minutes. |
| 2. Five machines | **A cutover could begin after 56 minutes,** at 2.6 times the limit, with all defaults and one random index. The freeze took 37 ms. The source kept 98.6% of its rate, and the load's last tenth 83% of the first's. The application's p99 rose from 60 ms to 1 s. Repeat it on the final code. |
| 3. Traffic | 5,918 of 6,000 tx/s for three minutes, through a leader crash. Every transaction was checked. |
| 4. A follower far behind | One that had missed about 420 GB of loaded rows caught up by a delta in 18 minutes, under 6,000 tx/s |
| 5. Many tables and accounts | Not run again. 20,000 tables and 50,000 accounts froze writes for 4.9 s. A `GRANT` takes 2.7 ms, and the scripts pass. |
| 6. A scale model in CI | Landed |

A load can still wait at 150 sorted runs for an index that a cascade searches, a functional index, the row hashes of a table without a key, and a recopy. The archive has not been tried with the file count of 1.5 TB.

Next: an index check without large cells, a compressed binlog for a leader that starts in the comparison, the stream's lookups of 150 to 200 µs, and the upstream's 630 µs for each transaction.

## Takeover

Landed: [no read waits for the binlog](deferred-ddl-check.md), keys with ENUM parts in linear time from every source, [a throttle that protects](health-throttle.md),
[decoding on followers and the handover of a slow leader](every-node-works.md), and a measured estimate. [The runs](../docs/reference/performance-takeover.md#the-throttle) have 500 MB and three nodes.

| Must show | State |
|---|---|
| 1. Twice as fast | **Missed, and [out of reach](health-throttle.md#what-stands-in-the-way-of-twice-the-speed) on a source of four cores.** The median takes 1.35 times as long as 89daf07a on `freight`, 1.14 on `narrow`, 1.4 on `json` and 0.87 on `many`. `keyless` and separate machines were not run. |
| 2. The application | It kept its rate. Its p99 at most doubled in 8 of 12 runs; the source's own stalls vary the baseline tenfold. A saturated one kept 97% in one run of `narrow`. |
| 3. The source's cost | Missed: 2.9 to 6.7 plain `SELECT`s. [The floor](source-cpu.md#where-the-rest-goes) is 2.0, and 3.1 for JSON. |
| 4. A slow node | A slow follower costs 1.14 times. **A slow leader misses with 1.40,** in a takeover of only 15 s. Single runs of `narrow`, on nodes of two cores. |
| 5. Catch-up | Not run |
| 6. Scripts | All five pass, and four also with `--control`. That run of `load_slows_source_application.py` gave no result, because its baselines differed on a busy host. The fault suite has not run with decoding on followers forced. |
| 7. The estimate | Within 1.4 on `narrow`, `json` and `many`. Missed on `freight`, where it is 1.7 to 2.3 times too low. It omits the leader's kill and the data's growth. |

Next: [one receiver](one-binlog-receiver.md); index entries on followers; the growth in the estimate. One connection still reads a table without a key, [because more would cost five times as much](keyless-load.md#beyond-the-buffer-pool).

## Storage

Landed: [compressed logs](compressed-logs.md), [the binlog behind the apply](binlog-consumer.md), [paced writes](write-pacing.md), and [large cells under their own keys, in blob files](large-cell-keys.md).
A sum of small columns is 15 times as fast.

| Must show | State |
|---|---|
| 1. 18 KB written, 25 in all | 13.5 KB written and 22 to 26 in all at the device, with 5.9 GB in a tenth of that memory. With the levels of 1.5 TB it **computes** to at most 15 and 25 to 27. A scaled node measured 21 and 53, but reached only 1,600 tx/s. |
| 2. Five machines | Not run |
| 3. Twice MySQL beyond memory | Freight: 2.8 times. **Narrow rows: 0.92 times,** bound by reads, and 6% below `77ce4430`. Runs of 30 s. |
| 4. A large transaction | The longest gap is 0.17 s beside 1,966 MiB from a client, and 0.25 s beside 2,049 MiB from the source. |
| 5. Faults and upgrades | Simulated power losses, corruptions and rolling upgrades pass, also for blob files. A disk fault in the middle of a blob rewrite still panics in Pebble. |

Next: reads of narrow rows; a slower scrub; wide rows of many small columns, which gain nothing; fewer and larger blob files; omit large cells and their tombstones in large transactions and rebuilds.

## Traffic

Landed: [one round trip for locking and first reads](follower-round-trips.md), [bulk writes](bulk-writes.md), [the prepared apply](prepared-apply.md), [predicted statements](predicted-statements.md),
and [the leader on the fastest machine](leader-capacity.md). All runs took seconds, with the data in memory.

| Must show | State |
|---|---|
| 1. Separate machines | **No run of 30 minutes.** For 40 s, with the leader moved by hand to the fastest machine: 6,000 tx/s and 20,000 reads/s at a p99 of 32 to 37 ms, not 25. Saturation was above 10,000 tx/s. |
| 2. p99 of 15 ms | Missed narrowly: 13 to 19 ms on three nodes of 8 cores, and 16 to 18 on five with followers of 4. [The 42 ms](spread-traffic.md#the-commit-p99) came from followers with 3 cores. |
| 3. Scaling | Missed: 16 cores carry 1.7 times what 8 do, or 24,000 tx/s. On 10,000 connections beside 45,000 reads/s, a leader of 14 cores reached 15,000 tx/s in one run of three; another had an unexplained gap of 1.1 s. |
| 4. Peers | [Missed](spread-traffic.md#beside-the-peers): 1.45 to 1.73x Group Replication, and 1.08 to 1.25x Galera |
| 5. Through a follower | Missed: a hot row gets 56% of the leader's rate, up from 43%. Skewed `oltp_read_write` gets 48%. |
| 6. Histories and planted bugs | Met for predictions and the prepared apply |

Later reads of a transaction skip their round trip **only for root**. Without a clock, that cannot be done for others unless `REVOKE` gets weaker.
A follower that is cut off can acknowledge the `UPDATE` of a locked row after a `REVOKE`, as a leader that is cut off can; that transaction cannot commit.

Next: the long run, pools for the compression of the binlog and of proposals, and moving the leader to the node that has most of the writers. Transactions still start on the leader.

## Failures

Landed: [pins without throttles](pins-without-throttles.md), the binlog's pin, [admission of logins](login-admission.md), dependencies for tables without a key, a paced backfill,
a transfer that changes its sender, [a warm successor](warm-successor.md), [a cutover beside a long write](long-writes-and-locked-instruments.md),
[a receiver that stores the log](log-during-transfer.md), [resynchronization](resynchronization.md), and [a load beside recurring DDL](recurring-ddl.md).

| Must show | State |
|---|---|
| 1. Scripts | Eight pass, also with `--control`; those for TLS and cold caches were not run again. Not every new test was seen to fail without its change. |
| 2. Separate machines | Not run |
| 3. The way back | Missed. With 20,000 tables a rollback freezes for 0.2 to 0.4 s if the source keeps up, and a cutover for 1.5 to 2.6 s. Proxied connections were not measured. At the 90% rate, on shared cores, [the old source fell behind](long-writes-and-locked-instruments.md#what-remained). |
| 4. Resynchronization | Met for InnoDB tables with a key, at 20 MB: a recopy transfers 3% after a change of 1%. A resend writes only differing rows, but sent 18% of the table's size to the source, mostly in polling queries. |
| 5. Status | Met. Only the pins have tests. |

Not started: a delta that does not read every row, recurring rewrites of a table that outpace the stream, a faster proof of the accounts, and the search for loops at three times the peak.

## Safety

The four scripts pass. Landed: [writes that the stream cannot see](unstreamed-writes.md), [the digest table](digest-table.md), saved before images, the refusal of an incomplete fence, and a definer's roles.
All eleven safe defaults of the design review exist, but a functional index that depends on the time zone is refused only beside an open session in another zone. `s3://` needs a key, a source on loopback gets TLS (for a load of 250 MB, 0.79 instead of 0.60 CPU seconds on the source and 1.36 instead of 1.17 on the node; medians of three), and `finish` waits for the saved before images. The event checker knows each late run.
Placeholders follow MySQL's rule for preparing a statement again, and most refusals of variables and `JSON_VALUE` became MySQL's values.

Not done: `JSON_VALUE` in virtual columns, which needs a new functions version, and the variable types of a `PREPARE` from before the cutover after a rollback.

The second stage's recorded histories had about 890,000 transactions on the cluster, with three rolling upgrades, and 816,000 in takeovers from MySQL 8.4 and 5.7, with 55 cutovers and 49 rollbacks. None lost a write or gave a wrong answer.
They precede the last fixes, and the recorder has no MariaDB source. `make demo`, `make test-faults` and the shared scripts were not run in this stage.
Those that inspect a source's traffic now need `ssl-mode=disabled`, and those with `s3://` need `--no-encryption`.
A history checker that compares binlog files must now decompress them.

## Sources

Landed: [the profile](source-profile.md), [managed sources](managed-sources.md), and [MariaDB](mariadb.md), each with a rollback; [MariaDB's](mariadb-rollback.md) has had one independent check, which found a loss. No real managed service was tried.

| Must show | State |
|---|---|
| 1. Applications | Met: WordPress and MediaWiki, with equal rows after the cutover and after the rollback |
| 2. CI | The differential migration and the fault suite run on both profiles. `make test-planted-sources` has three bugs in their paths. |
| 3. Speed | Met for 1 GB of `freight`, in runs of about 15 s: MariaDB's median was 13.6 s, and MySQL's 16.8 s. Not run on a disk. |
| 4. Documents | Not met. Only the author has read those of AWS, and nobody has compared the code with MariaDB's. |

Next: DDL and account statements while MariaDB follows, a rebuild of a table there, and a way back for a managed MariaDB.

## Applications

Landed: [the superlinear statements](superlinear-statements.md), a repeatable `init`, and [the audit log](audit-log.md). [Full-text search](full-text-search.md) works for InnoDB and MyISAM, and so do PrestaShop's assignments.
A search with thousands of matches takes 2 to 6 times MySQL's time, and none is in `bench/` yet. Reads of JSON still take 1.6 to 4 times MySQL's time. `builtin/regexp_limit.go` sets a private field of its library by reflection.

[Containers](containers.md) have an image, a StatefulSet and a test in namespaces; no real Kubernetes or container engine was run.

Not started: multi-valued indexes, which `rowcodec.EntryEncoder` prepares, parallel reports, and a benchmark of the slow cases.

## Structure

The gates are deleted, the renames are applied, and old releases are fixtures. Scripts that upgraded three nodes of those releases now open one. CI [schedules by load](ci-cost.md).
It took 816 s with a warm build cache on an idle host. An earlier run, at a load average of up to 220, failed: a page named a renamed test, a stop record broke a script, and both are fixed.
`TestFollowerSurvivesPowerLossAtEveryStepOfASnapshot` ran out of its 60 s under the race detector then, and again in a third run, while other tenants took 12% of the cores.
The test is unchanged. The race tests of `consensus` now run last and alone, which adds their time; the whole of CI has not run in that order.
The root of `internal/migration` is split into packages, and tables have [one comparison state](one-comparison-state.md). With 20,000 tables that halves the freeze, but it has 289 more lines, not fewer.
`internal/migration` grew from 51,930 to 61,615 lines. `refill`, `resync` and `resend` still name one operation.

`bench/` has its packages, Go's benchmark format, `--quick`, and the table of where the time goes. Its `record` command has not run on separate machines, and `stream` and `verify` have no Go benchmark.
Only 13 scripts could become transcripts, and the consensus tests [stay on real time](ci-cost.md#transcripts-and-virtual-time).

The known issues have their own page, but still several symptoms in a row. Not started: the guides, and current figures in the README.
