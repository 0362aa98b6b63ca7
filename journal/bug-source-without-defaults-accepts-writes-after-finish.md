# The old source restarted writable after `finish` (K8, K32)

**Found by** a review of the known limits (`source_without_defaults_accepts_writes_after_finish.py`, `restarted_mysql57_accepts_writes_after_finish.py`).

**Showed.** After a restart with `--no-defaults`, or on MySQL 5.7 with a misplaced option, the source acknowledged writes that the cluster never got.

**Cause.** The fence lived only in the server's options, and no leader watches a finished migration.

**Fix.** `finish` stores a fence in the data, through the applier and without a binlog event: read-only databases from MySQL 8.0.22 on, and otherwise locks on the accounts that `offline_mode` keeps out.
The locks also end the stale reads from a restarted MySQL 5.7.

**Still open.** Before `finish`, such a restart is writable until the leader reconnects (`source_without_defaults_accepts_writes_before_finish.py`). The stored fence is not set earlier, because it kills long reads at the cutover and in a rollback's freeze, and makes an administrator's repairs on the old source fail. That was weighed, not built.
Before 8.0.22, accounts with `SUPER` and a source that stays readable have no stored fence. Nor has a database with excluded tables.
Triggers that reject writes would cover those. They were not built, because every dump of the old source would carry them.

**Tests.** The scripts, and `TestFinishTakesOnlyACompletelyMigratedSourceOffline`. **Cost.** One statement per database in `finish`. Dropping the old databases needs the printed statement first.
