# A restore combines later writes with earlier settings (K13)

**Found by** an independent model's test, `archive_restores_replaced_root_password.py`.

**Symptom.** Also `archive_misses_super_read_only`, `archive_misses_migration_from_source_without_gtids` and `restore_after_finish_keeps_source_password`. A restore had a write together with the root password, the global values or the source's password that had been replaced before it.

**Cause.** The binlog lacks these changes. Some started a backup, which can take long; the others started none. A migration was noticed only by the source's GTID set.

**Fix.** The commit pipeline adds a record with the new settings, the GTID number and the time to each such transaction. The leader ships it before the segments, and a restore applies the last one before its target. A recorded change to a following mode ends the timeline.

**Siblings and alternatives.** Sampling the settings at each upload was rejected: a target between two uploads would have an unknown state. `--replay-from` still has the backup's settings, as documented.

**Tests.** The four scripts, and `TestRestoreHasTheSettingsOfItsTarget`.

**Cost.** One small object for each change. More than 1,000 unshipped changes cause a reported gap. It needs format version 11.
