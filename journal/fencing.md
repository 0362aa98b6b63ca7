# Fencing the source

## Problem

The source and the cluster must never both accept writes. The leader that fences may crash or be paused at any
instruction, and the fence lives on a server that knows nothing about Raft.

## Design

Operations only commit a record, and each term runs the tasks that the record calls for. There is no recovery code: a new
leader's first pass is the same as the pass after an operator's command. Abort and enable are both conditional on the record's
phase and attempt number, so one attempt gets at most one of them.

Every change to the source goes through one session that takes `GET_LOCK`, then confirms leadership and phase through a quorum,
and never reconnects. `TestPausedLeaderCannotUnfenceAfterCutover` stops a leader between that confirmation and its unfence,
completes a later cutover, and wakes it.

## Wrong guess: `super_read_only` stops every commit

Measured on MySQL 8.4.2; the first row also on 9.6.0:

| After `SET GLOBAL super_read_only = ON` | Result |
|---|---|
| `XA COMMIT` of a prepared transaction | succeeds |
| `XA PREPARE`, then `XA COMMIT`, of a transaction that wrote before the fence | both succeed, and the row is visible |
| `SET GLOBAL gtid_purged = '+...'`, `CHANGE REPLICATION SOURCE`, `START REPLICA` | succeed; the reverse stream relies on this |

So checking the replicated list of prepared transactions is not enough. Options for the open ones:

- `performance_schema.events_transactions_current` shows the XA state, but its consumer can be off.
- `information_schema.INNODB_TRX` is always there, but it is a cache that refreshes only after 100 ms without a reader, so a
  monitoring agent can keep it stale. It also fails with error 3854 on 9.6 while any running statement contains an emoji.

Chosen: `INNODB_TRX`, with a query that must see its own text to count as current, and only if `Com_xa_start` is not zero.
Sources without XA pay one round trip.

## Rejected: testing the privilege before the attempt

`SET GLOBAL super_read_only = @@global.super_read_only` looks harmless. Sent by a deposed leader, it can read OFF just before the
real fence and write it just after. The attempt now simply fails on the missing privilege, before anything is frozen, and the
abort skips the unfence when the settings are unchanged.

## The reverse stream's two traps

- The cluster's own transactions from before the cutover, such as a trial `CREATE DATABASE shop; DROP DATABASE shop`, are in its
  binlog. A source that auto-positions would execute them. The enabling entry records them, and they are added to the source's
  `gtid_purged` first.
- A connectivity check with auto-positioning would put those transactions into a relay log on the live source, and a leader crash
  would leave the channel to start with the server. The probe therefore asks for a binlog file that does not exist: error 1236
  proves address, TLS and account, and nothing can arrive.

## Abort keeps the data

Dropping the copy on `abort` would be the simple way to make the cluster writable without ever having two writable sides. But an abort is likely
just when the source is in trouble, and then the copy may be the only one. `abort` keeps data and position closed to writes, and
`abort --discard` is a separate decision.

## Moving the reverse stream to a new leader

The first version ran `STOP REPLICA`, `CHANGE REPLICATION SOURCE`, `START REPLICA`. One run of the rollback test hung. When the
old leader dies inside a transaction, MySQL's parallel applier waits 60 s for the rest before it stops.
`TestReverseStreamMovesToNewLeaderInsideTransaction` reproduces that. Now only the receiver is stopped, and the applier rolls the
partial transaction back by itself.

## Wrong guess: the fence takes a few milliseconds

At 100 and 1,650 tx/s the longest commit gap was 64 and 69 ms. With 64 clients on hot rows, two of three runs showed 1.00 s, while
the leader reported 94 ms, because it timed only its last try. The fence needs the global read lock. It waits for a running
statement, which waits for a row lock, whose holder's next statement waits for the fence. The cycle spans metadata locks and
InnoDB locks, so MySQL does not see it, and `lock_wait_timeout` cannot be below one second.

| Option | Result |
|---|---|
| Wait and retry | Gaps of 1005, 1003 and 44 ms. An idle lock holder blocks the cutover until its timeout. |
| Interrupt the statements in `data_lock_waits` (chosen for the fence: they cannot commit afterwards anyway) | 110, 63, 74 and 55 ms |
| Cancel our own statement after 25 ms and retry (chosen for snapshots, which must not fail the application's statements) | See below |

`FLUSH TABLES WITH READ LOCK` has the same cycle. Of 30 snapshots under that traffic, 5 stalled the source for 986 to 991 ms and
failed. With short tries none failed, and the longest gap was 115 ms. All these runs were on a shared 32-core machine at a load
average of 50 to 110, where the clients reached only 1,000 to 2,750 of the 6,000 tx/s that they asked for.

Short tries were not enough. With 244 clients the hot rows always had waiters, no try succeeded in over four minutes, and the load never began.
`LOCK TABLES ... READ` as a last resort let that run pass once, by luck: a test with one permanently contended row showed that writers starve it.
`FLUSH TABLES names WITH READ LOCK` blocks new writers and waits on metadata locks only, whose deadlocks MySQL detects, so it is the last resort. It
may roll back application transactions with error 1213, which they must handle anyway. An account without `RELOAD` could still be starved.
[snapshot-position.md](snapshot-position.md) replaced this last resort.

## What the sets do not prove

Equal GTID sets show that the source has *recorded* every transaction. An independent review found two ways in which a rollback or the
reverse stream still lost data:

- A replication filter, which a former replica often has, records GTIDs and skips their rows. The cutover now refuses filters,
  and one that appears later rules out the rollback permanently.
- After `--databases shop`, `DROP DATABASE IF EXISTS other` did nothing on the cluster and dropped the real database on the source.
  Denying the source's other databases by name would miss those that the account cannot see, so DDL gets an allow-list.

## Each test can fail

| Planted bug | Test that failed |
|---|---|
| The control session takes no lock | `TestPausedLeaderCannotUnfenceAfterCutover`: the source accepted a write after the cutover |
| No XA drain | `TestXATransactionsCannotCommitAfterCutover` |
| No schema fence | `TestFenceSurvivesRestartAfterFinish` |
| No cascades | `TestDifferentialMigration` |

## A fence that does not survive a restart

An independent check restarted the old source after a cutover, and it accepted writes. A `mysqld` started with `--no-defaults` ignores
`SET PERSIST` and still reports `persisted_globals_load=1`. The first repair fenced again on each new control session, which shortens the
window to a reconnect and does nothing after `finish`. A writer that retried without a pause had 200 of 200 writes accepted.

The fence must be in the source's data. Measured on 8.0.33, 8.4.2 and 9.6.0, `ALTER SCHEMA ... READ ONLY = 1` takes about 3 ms, binds `root`, survives
`kill -9`, adds no GTID with `sql_log_bin = 0`, and lets the reverse stream execute DML and DDL, including `ALTER DATABASE` and `DROP DATABASE`. It has two costs:

- It needs an exclusive metadata lock on every table, so a long query or an idle open transaction blocks it.
- `super_read_only` refuses it, so it cannot be added behind that fence at leisure.

| Option | Decision |
|---|---|
| On every source | Rejected: it kills readers and needs `ALTER`, for no gain where `SET PERSIST` works. |
| Only where no variable comes from an option file (chosen) | `variables_info` shows that to any account. `--no-defaults` itself is invisible, so a server with an empty option file gets the fence too. |
| After the cluster is writable, outside the freeze | Rejected: turning `super_read_only` off then lets `root` write on both sides. |
| Through the reverse stream, whose applier is exempt | Rejected: there may be no reverse stream, and the statement needs a GTID. |
| Before `super_read_only` | Rejected: every waiting writer gets error 3989, on which no client fails over, and sessions would be killed while they commit. |
| Between two `super_read_only = ON` (chosen) | Open transactions fail with 1290 and release their locks by themselves. `read_only` stays on, so only privileged accounts see the gap, and what they commit in it precedes the final set. |
| Triggers that signal after a restart | Rejected: they miss DDL and `TRUNCATE`, and change the user's schema. |

A cutover by the earlier release has no such fence. Adding it would mean turning `super_read_only` off, so it is added only when that is found off anyway.
A database that the cluster creates after the cutover has only `super_read_only` on the source.

## Where the freeze goes under saturation

The leader now logs the parts of each freeze. With 244 freight clients that connect as `root`, on a host at a load average near 50, the fence took 188 to 260 ms in
six runs, and everything after it 7 to 20 ms. The longest commit gaps were 41 to 149 ms; a seventh run, before the log existed, had 318 ms.

Wrong guess: that the query on `data_lock_waits` was slow. It takes 2 to 18 ms. Samples of the source's threads show that `SET PERSIST super_read_only` takes the global read lock twice,
and that `root` can write in between. Each time, MySQL waits for the commits in progress and then wakes some 200 waiters through one metadata lock. Holding
`FLUSH TABLES WITH READ LOCK` around the statement might save one round, but it waits for long queries. Nothing was changed.
