# The old source restarted writable after `finish` (K8, K32)

**Found by** a review of the known limits (`source_without_defaults_accepts_writes_after_finish.py`, `restarted_mysql57_accepts_writes_after_finish.py`).

**Showed.** After a restart with `--no-defaults`, or on MySQL 5.7 with a misplaced option, the source acknowledged writes that the cluster never got.

**Cause.** The fence lived only in the server's options, and no leader watches a finished migration.

**Fix.** `finish` stores a fence in the data, through the applier and without a binlog event: read-only databases from MySQL 8.0.22 on, and otherwise locks on the accounts that `offline_mode` keeps out.
The locks also end the stale reads from a restarted MySQL 5.7.

**Before `finish`** (`source_without_defaults_accepts_writes_before_finish.py`). From 8.0.22 on, the leader now makes the databases read-only directly after the cutover's freeze, and a rollback undoes that just before its own.
Setting it inside the freezes was rejected: `ALTER SCHEMA` locks every table, so it would kill the proxied reads that a cutover promises to finish, and the freeze would grow with the schema.
It is recorded as the schema fence that earlier releases know, so they lift it too. Clients still get error 1290 first.
A first version killed the source's readers before the rollback's freeze, also for a rollback that was then aborted. Now only the freeze does.
`ALTER SCHEMA` also makes MySQL prepare each statement again, under the present `sql_mode`. Two tests of the proxy showed that, and it now prepares them itself when a session returns. The remedy that `rollback` prints on a recovered cluster includes the databases.
That costs an administrator one more statement before a repair on the old source, and kills a reader that blocks it for a minute, or at a rollback. `TestSupplementaryFenceSparesReadersAndIsLiftedByRollback` covers it.

An independent model's test then found that one reader aborted every rollback to a source that hides its metadata locks (`reader_of_source_with_hidden_locks_aborts_rollback.py`).
The leader now ends all direct sessions of such a source while `ALTER SCHEMA` waits.
It also found that the cutover announced this fence although the account could not set it (`cutover_reports_read_only_databases_that_it_cannot_set.py`). The note now names the missing privileges.

Earlier versions, and databases with excluded tables, get [triggers](bug-mysql57-accepts-writes-before-finish.md).

**Tried.** A cutover by such an account was refused, with the missing grants (55120a0c). That also refused `--no-reverse-stream` with exactly the grants that `96ea947` documents, and failed the control of `statement_write_through_hidden_view_is_lost.py`, so it was undone.

**Such an account** now creates the triggers on its own session, with `super_read_only` off and `read_only` on (`account_without_privileges_stores_no_fence.py`). A privileged client can write in that time,
so it precedes the reading of the final GTID set, and is part of the freeze. After the cutover, the same step would lose those writes. MySQL demands `log_bin_trust_function_creators` of an account without `SUPER`; the record has its earlier value.
The step starts no table after 2 s and ends no session, so that a large schema still reaches its cutover. With four privileged writers, the freeze took 0.76 s for 20 tables on 8.4, and 2.24 s on 8.0.21, where 89 of 300 tables got their triggers. No acknowledged row was missing.
The first version did not require `SYSTEM_USER`. An independent model's test then showed that one administrator's read kept the source read-only after an abort, because its session could not be killed.
A backup lock that is taken within the freeze blocks `DROP TRIGGER` too, so an abort now ends its holder.

**Still open.** That account leaves the further tables, and those in use, without triggers, and `finish` then warns. It stores nothing on MySQL 5.7, without `CONNECTION_ADMIN` and `SYSTEM_USER`, or if the source hides its locks, because an abort could then not end the readers that block `DROP TRIGGER`.
Nor does it lift an operator's `super_read_only`. The preflight names the two privileges that avoid all this. A database is unprotected until its readers from before the cutover have ended, for at most a minute, and in the last moments before a rollback.

**A failed attempt** for that minute (`restart_behind_long_reader_accepts_writes.py`). Without a proxy, a build killed the holders directly after the freeze, and the script passed.
A transaction that was open at the fence then lost its connection at `COMMIT` instead of getting error 1290, so its client could not know the outcome (`TestTransactionOpenAtTheFenceCannotCommitOnMySQL`).
It also ended every running report on the source. That hits most cutovers under traffic, while the bug needs a restart with other options and no leader within that minute, so it was undone.
Triggers need the same exclusive lock. Killing only idle readers was not built: it leaves the window open behind any other holder.

**An experiment** on MySQL 8.4 alone stored an overdue one-time event that sets `super_read_only`, which needs no table's lock and would stop DDL too. It fenced the first restart before any write, in 2 of 2 runs.
But any restart consumes it, also one with the right options, and the next accepted hundreds of writes. MySQL skips the missed times of a recurring event, and 5.7 starts no scheduler by default. It was not built.

**Tests.** The scripts, and `TestFinishTakesOnlyACompletelyMigratedSourceOffline`. **Cost.** One statement per database in `finish`. Dropping the old databases needs the printed statement first.
