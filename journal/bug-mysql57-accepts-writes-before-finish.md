# A source without read-only databases restarted writable (K8)

**Found by** a review of the known limits (`mysql57_without_its_option_accepts_writes_before_finish.py`).

**Showed.** MySQL 5.7 restarted without the option that the operator had confirmed, and acknowledged a write that the cluster never got.
After `finish`, so did any version for a migrated table beside an excluded one (`partly_migrated_source_accepts_writes_after_finish.py`).

**Cause.** `ALTER SCHEMA ... READ ONLY` exists only from 8.0.22 on, and covers whole databases.

**Fix.** Such tables get three `BEFORE` triggers that signal error 1290. The leader creates them after the cutover's freeze, through the applier and without a binlog event, and a rollback drops them before its own.
An applier of row events runs no trigger. Their name prefix identifies them, so any leader continues after a crash of either side, and the schema readers omit them.
They test `@@server_uuid`, so a dump of the old source stays usable, and `@@sql_log_bin`, so a repair does. The cutover's result now waits up to 15 s for the stored fence of a large schema, also on 8.0.22 and later.

**Rejected.** Account locks or revoked privileges end the reads that a fenced source must serve, and spare `root` and the migration's account.

**What failed first.** MySQL refuses to move a table with triggers to another database (error 1435), which stopped the reverse stream for good. The leader now drops the triggers at that error,
restarts the applier, and creates them again once the source has that statement. Creating them at once would race with the restarted applier.

An independent model's test of the fix found five more faults:

- A source with [default options](bug-default-mysql57-stores-no-fence.md) got no triggers.
- The rollback of a second migration dropped the triggers that a finished one had left on a table which the second excludes (`second_migration_rollback_lifts_first_fence.py`). It now spares excluded tables.
- The reverse stream took error 1435 for a rejected definition, and rebuilt the table. That error now starts no rebuild (`rollback_after_rename_rebuilds_fenced_table.py`).
- After a refused rollback or a manual repair, they stayed removed, because the leader searched again only after DDL. It now also does when the source's `Com_drop_trigger` changes.
- A crash of MySQL 5.7 within `DROP TRIGGER` left a trigger without its name file, which no statement could drop, so every rollback was aborted. The leader now renames that table and back, which writes the file again.
  A second crash within that statement would leave the table under a name with the triggers' prefix.

**Still open** (`mysql57_without_its_option_accepts_ddl.py`, `restart_behind_long_reader_accepts_writes.py`). Triggers do not stop `TRUNCATE` or other DDL, nor writes to a table that is created on the restarted source. A table waits for its triggers while a session keeps it in use, for at most a minute.
No trigger is created before every member runs this release, because an earlier leader would not drop it.

**A failed attempt** for DDL. A build gave each fenced table an empty child table with a foreign key to it. The restarted source then refused `TRUNCATE` (1701) and `DROP TABLE` (1217).
It still accepted `ALTER TABLE ... DROP`, `CREATE TABLE`, and `TRUNCATE` of a table without a key. A `TRUNCATE` on the cluster stopped the reverse stream with error 1701, so it was undone.

**Tests.** The two scripts, and `fence_triggers_follow_ddl_and_end_at_rollback.py`.

**Cost.** Three statements for each table after a cutover and before a rollback. A rename into another database makes the rollback compare every table. Lifting the fence by hand takes one more step.
