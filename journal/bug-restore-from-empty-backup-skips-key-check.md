# A restore from a backup without tables skipped the upgrade's key check

**Found by** an independent model's test.

**Showed.** `96ea947` archived a cluster from before its first table. After a restore with this release, a unique index on a virtual column kept the earlier values, and admitted a duplicate.

**Cause.** A cluster without tables records the newest functions version with its identity. The restore's temporary cluster did so before it replayed the earlier release's rows.

**Fix.** A replay first sets that version back to the backup's. A restore without a replay adds no table, so it needs nothing.

**Test.** `restore_from_empty_backup_skips_key_check.py`.
