# Journal

Each file records one design decision: the problem, the options with their figures, and the choice. Package names and figures are those
of the time. [docs/internals/architecture.md](../docs/internals/architecture.md) describes the current system.
Each `bugs-*.md` records the bugs of one area: how each showed, its cause, its fix, its test and its cost.
Each `bug-*.md` records one cause that was fixed after `96ea947`. [The state of that work](state-of-the-bugs.md) counts them, and lists what remains.
[The state of the growth](state-of-the-growth.md) has the work since `89daf07a`, with every miss.

## Migration: load and verification

- [The resumable load](resumable-load.md)
- [Limits that appear only at size](limits-at-size.md)
- [The GTID set of a snapshot without a granted lock](snapshot-position.md)
- [Reading exact values from a snapshot](exact-snapshot-values.md)
- [Load speed](load-speed.md)
- [Indexes during the load](load-indexes.md)
- [One merge for each index](single-index-merge.md)
- [The links during a load](load-network.md)
- [Loading a table without a key](keyless-load.md)
- [Copying and streaming at the same time](load-overlap.md)
- [Checking for DDL without making reads wait](deferred-ddl-check.md)
- [One binlog receiver](one-binlog-receiver.md)
- [Using every node in a load and a comparison](every-node-works.md)
- [The load's progress](load-progress.md)
- [Loading from a replica](load-from-replica.md)
- [MyISAM and MEMORY tables](tables-without-snapshots.md)
- [Throttling by the source's health](health-throttle.md)
- [What the load and verification cost the source](source-cpu.md)
- [Sessions that a failed leader leaves on the source](abandoned-sessions.md)
- [Verification by digests](verify-digests.md)
- [Settings and accounts: migrate or refuse](nothing-dropped-silently.md)
- [The migration opens the source's tables in the global mode](source-table-cache.md)
- [Indexed virtual columns get the values of the source's index](indexed-virtual-values.md)
- [ENUM and SET labels that MySQL prints inexactly](enum-labels.md)
- [The preflight checks every statement of a stored program](program-check.md)
- [Definitions that differed, and nothing said so](comparing-definitions.md)
- [utf8mb4 in an expression of MySQL 5.7](mysql-5.7-expression-collation.md)
- [Checking a load without a second scan](one-pass-check.md)
- [A comparison whose cost does not grow with its age](comparison-in-rounds.md)
- [Dividing a table among connections](range-splitting.md)
- [The nodes' work for narrow rows](load-compaction.md)
- [The followers' work, and the time after a load](load-node-cost.md)
- [The stall at 678 GB](sorted-run-stall.md)
- [The main job at full size](full-size.md), and [on separate machines at 89daf07a](separate-machines-89daf07a.md)
- [Takeovers of many tables](many-tables.md)

## Migration: stream, cutover and rollback

- [Writes that the stream cannot see](unstreamed-writes.md)
- [Staying out of the source's digest table](digest-table.md)
- [Reading MySQL's binlog](binlog-reader.md)
- [What MySQL really sends](stream-exactness.md)
- [Catch-up speed](catch-up.md)
- [Copying single tables again](recopy.md)
- [Comparing tables after DDL](comparison-after-ddl.md)
- [One comparison state for each table](one-comparison-state.md)
- [Fencing the source](fencing.md)
- [One profile for each kind of source](source-profile.md)
- [A way back to a managed source](managed-sources.md)
- [Taking over from MariaDB](mariadb.md)
- [The way back to MariaDB](mariadb-rollback.md)
- [The rollback's fence, and a lost source](lost-source.md)
- [A proxy in every node](proxy.md)
- [Why MySQL could not follow the cluster](reverse-stream-speed.md)
- [DDL that the old source can repeat](replayable-ddl.md)
- [MySQL 5.7 as a source](mysql-5.7.md)
- [The built-in upstream is a one-member node](upstream-is-a-node.md)
- [Statements that the stream passed over](statements-that-the-stream-passed-over.md)
- [The source's present state does not describe a past statement](present-state-for-past-statements.md)
- [A promotion dropped known transactions silently](promotion-with-known-loss.md)
- [A named lock had two holders after a cutover or rollback](named-locks-at-a-switch.md)
- [What a rollback and `finish` left wrong on the old source](old-source-after-a-switch.md)
- [The migration as a state machine](migration-state-machine.md)
- [A freeze of a fixed number of round trips](fixed-freeze.md)
- [Long writes and many counters at a cutover](long-writes-and-locked-instruments.md)
- [Refused statements block the cutover](refused-statements-at-cutover.md)
- [Writes in a freeze whose source is down](stalled-freeze.md)

## Consensus

- [The Raft log and the Raft loop](raft-log.md)
- [Linearizable reads](read-index.md)
- [Failover time](failover.md)
- [A new leader's caches](warm-successor.md)
- [Old and empty disks](old-disks.md)
- [Containers](containers.md)
- [Snapshots and bulk files](snapshots.md)
- [A minority never slows the majority](pins-without-throttles.md)
- [The log during a snapshot transfer](log-during-transfer.md)
- [One resynchronization for both directions](resynchronization.md)
- [DDL that recurs while the definitions are read](recurring-ddl.md)
- [Where a commit waits](commit-latency.md)
- [A cluster is founded on request](explicit-founding.md)
- [A witness expires](witness-lifetime.md)
- [Large entries and files on slow links](slow-links.md)
- [A slow disk on the leader](slow-leader-disk.md)
- [The multiplexer between follower and leader](multiplexer.md)
- [Earlier copies of a directory, and settings that the binlog omits](remaining-copies-and-settings.md)
- [Polling and batching under write traffic](commit-path-cpu.md)
- [Zones and non-voters](zones.md)
- [A dead machine after a power loss](dead-machine-after-power-loss.md)
- [The positional codecs stay](peer-codecs.md)
- [A slow processor, slow links, and the path to the source](health-by-comparison.md)

## Storage and transactions

- [Keys and rows](key-encoding.md)
- [Crash consistency without a second write-ahead log](crash-consistency.md)
- [What the leader does before an entry](commit-pipeline.md)
- [Row locks on private write sets](row-locks.md)
- [Locks of a large transaction](spilled-locks.md)
- [A large transaction's reads of its own changes](bulk-writes.md)
- [Client transactions larger than a log entry](large-transactions.md)
- [Reading past tombstones and old versions](empty-ranges.md)
- [Catalog changes among many tables](incremental-catalog.md)
- [Tuning Pebble](storage-tuning.md)
- [Compressed logs](compressed-logs.md)
- [The binlog as a consumer of the log](binlog-consumer.md)
- [Pacing flushes and compactions](write-pacing.md)
- [Large cells under keys of their own](large-cell-keys.md)
- [Compressed rows and the row cache](row-compression.md)
- [A full disk](full-disk.md)
- [Serving a binlog](binlog-files.md)
- [The stored-format plan](stored-format-plan.md)
- [Outcomes and locking reads across a cutover or rollback](outcomes-across-a-switch.md)
- [Log entry version 8](entry-version-8.md)
- [Client traffic on data larger than memory](beyond-memory.md)
- [Hot rows that are read first](hot-rows.md)
- [The lock table's shards](lock-table.md)
- [Commit outcomes](commit-outcomes.md)

## SQL

- [One SQL pipeline](sql-pipeline.md)
- [A recursive descent parser for queries](query-parser.md)
- [Name resolution](name-resolution.md)
- [Where to fold names](name-case.md)
- [Operators and the planner](operators.md)
- [Query shapes that no tuning had seen](new-query-shapes.md)
- [Statements whose cost grew faster than their input](superlinear-statements.md)
- [An expression evaluator of our own](expression-evaluator.md)
- [Values that depend on MySQL's execution](plan-dependent-values.md)
- [Answers that depend on MySQL's plan](plan-dependent-answers.md)
- [Values that MySQL copies](copied-values.md)
- [One plan cache for the node](shared-plan-cache.md)
- [Generated stored programs](generated-programs.md)
- [Generated queries over mixed types](generated-types.md)
- [Running an event once](events.md)
- [Conditions that selected other rows than in MySQL](conditions-that-select-other-rows.md)
- [The remaining parameter types, and conversions that depend on MySQL's version](parameter-types-and-mysql-version.md)
- [Values that a write gets without naming them](implicit-values-in-writes.md)
- [Joined writes and stateful calls: fix, reject or leave to the plan](joined-write-order.md)
- [Collations that the collation library lacks](own-collations.md)
- [The cost of a row in a statement](row-path.md)
- [Definitions of earlier releases, and the names of view columns](definitions-of-earlier-releases.md)
- [Dropped defaults, index lengths, and dates of MySQL 5.7](dropped-defaults-and-mysql57-dates.md)
- [Join orders and scans of reports](join-search.md)
- [Reports that exceed the memory](report-spills.md)
- [One classifier for a statement's effects](statement-effects.md)

## Schema changes

- [A parser of our own for DDL](ddl-parser.md)
- [Online index builds and rewrites](index-build.md)
- [Virtual columns and the values that DDL computes](computed-values.md)
- [Functional indexes](functional-indexes.md)
- [Full-text search](full-text-search.md)
- [Partitions](partitions.md)
- [Keys and row changes that MySQL rejects](keys-that-mysql-rejects.md)
- [Expression indexes during an upgrade](expression-indexes-in-upgrades.md)
- [Schema changes that stay online and survive a leader change](resumable-schema-changes.md)

## Clients

- [The server side of the MySQL protocol](wire-protocol.md)
- [Accounts and privilege checks](accounts.md)
- [Forwarding statements from a follower to the leader](forwarding.md)
- [A transaction's plain reads on the client's node](follower-reads.md)
- [Round trips of a transaction through a follower](follower-round-trips.md)
- [What the leader spends on client traffic](leader-load.md)
- [The target's traffic with clients on all nodes](spread-traffic.md)
- [Preparing entries before their apply](prepared-apply.md)
- [Statements that a follower answers itself](predicted-statements.md)
- [The leader on the fastest machine](leader-capacity.md)
- [Mixed traffic on separate machines](traffic-on-separate-machines.md)
- [The cost of a statement, and why linearizable point reads miss their target](point-reads.md)
- [Admission control](admission-control.md)
- [What a takeover costs the built-in upstream](upstream-cost.md)
- [session_track_gtids](gtid-tracking.md)
- [The warnings of a moved session](warnings-of-moved-sessions.md)
- [Server-side cursors](server-side-cursors.md)
- [What an application sees without a quorum](no-quorum.md)
- [Overload](overload.md)
- [Admission of logins](login-admission.md)
- [Equal binlog coordinates on every node](binlog-coordinates.md)

## Operations

- [Administration travels over the SQL port](admin-over-sql.md)
- [The audit log](audit-log.md)
- [Integrity and self-repair](integrity.md)
- [Point-in-time recovery and incremental backups](point-in-time-recovery.md)
- [Diagnosis](diagnosis.md)
- [The continuous archive, object stores and standby clusters](continuous-archive.md)
- [Reloading certificates](certificate-reload.md)
- [Examined rows, lock time and samples](statement-cost.md)
- [Status output with many tables](status-output.md)
- [Storage metrics](storage-metrics.md)

## Tests and measurements

- [A workload whose ledger determines every byte](workload-oracle.md)
- [The baseline](baseline.md)
- [A takeover benchmark that tells the truth](takeover-benchmark.md)
- [End-to-end speed of commit 5697f68](end-to-end-speed.md)
- [What separate machines showed](separate-machines.md)
- [Statements of MariaDB's test suite as a source of differences](mariadb-statements.md)
- [Independent check](independent-check.md)
- [Independent check of the changes after 4e7f83e](check-after-4e7f83e.md)
- [The check on separate machines, with data beyond the page cache](check-on-separate-machines.md)
- [The cost of the correctness fixes](cost-of-the-correctness-fixes.md)
- [The cost of the fixes since 96ea947](cost-of-the-fixes-since-96ea947.md)
- [Where the time goes](where-the-time-goes.md)
- [A cheaper CI, with the race detector](ci-cost.md)
- [Documented limits that have a script](documented-limits.md)
- [Testing the migration without MySQL](migration-tests-without-mysql.md)
- [Runs at scale](scale-runs.md)
- [Sustained writes and a rebuild on separate disks](separate-disks.md)

## Bugs

- [Tests](bugs-tests.md)
- [Upgrades](bugs-upgrades.md)
- [Backups, restores and replay](bugs-recovery.md)
- [The proxy](bugs-proxy.md)
- [Cutover and rollback](bugs-cutover.md)
- [Load and comparison](bugs-load.md)
- [The stream](bugs-stream.md)
- [The binlog and replicas](bugs-binlog.md)
- [Consensus and storage](bugs-consensus.md)
- [Accounts and events](bugs-accounts.md)
- [Protocol, character sets and memory](bugs-clients.md)
- [Writes, locks and schema changes](bugs-writes.md)
- [Queries and expressions](bugs-queries.md)

## Reviews

- [Design review](design-review.md)
- [Review of changed tests](review-of-changed-tests.md)
- [Independent review of assumptions and defaults](audit.md)
- [Review of the migration](review-migration.md)
- [Review of replication, commits and the read loop](review-replication.md)
- [Review of the SQL layers](review-sql.md)
- [Review of query execution](review-execution.md)
- [Tree-wide renames, and names for MySQL's error numbers](renames.md)
- [Independent check of histories after 637b8e9](check-histories.md)
- [An independent check of the load and the preflight](check-load-and-preflight.md)
- [Independent check of the SQL expression fixes](check-sql-expressions.md)
- [Checking the fixes of the stream and of founding](check-stream-and-founding.md)
- [An independent check of the cutover, rollback and upgrade fixes](check-switches-and-upgrades.md)
- [Independent check of writes and DDL validation](check-writes-and-ddl.md)
- [Independent check of the changes for slow members](check-slow-members.md)
- [Independent check after 26026d2](check-after-26026d2.md)
- [Independent check of the archive, online DDL and the restructured switchover](check-of-archive-and-online-ddl.md)
- [Independent check of the one-pass check, the faster load and the fixed freeze](check-of-one-pass-and-freeze.md)
- [Independent check of lookups, cold reads, the lock table and commit IDs](check-of-locks-and-outcomes.md)
- [Independent check of zones, spills, cursors and overload](check-of-zones-and-spills.md)
- [Independent check of counters, binlog coordinates and the replay](check-of-counters-and-coordinates.md)
- [Independent check of the takeover from MariaDB, the deferred DDL check and the cutover](check-of-migration-changes.md)
- [Independent check of the comparison state, the resynchronization and the way back](check-of-comparison-and-reverse-changes.md)
- [Independent check of the binlog's consumer, compressed logs, term proofs and account records](check-of-cluster-changes.md)
- [Independent check of full-text search and retyped variables](check-of-full-text-search.md)
- [Independent check of the SQL fast paths, spilled lookups, new refusals and the audit log](check-of-sql-changes.md)
- [Independent check of large cells, prepared entries, predictions, the log during a transfer and stop records](check-of-storage-and-traffic-changes.md)

## The former SQL engine, on go-mysql-server

- [The SQL engine on go-mysql-server](sql-engine.md)
- [Clauses that the parser or binder lacks](missing-clauses.md)
- [Outer references](outer-references.md)
- [Caching the plans of text statements](plan-cache.md)
- [The memory of running statements](query-memory.md)
- [The speed of queries](query-speed.md)
