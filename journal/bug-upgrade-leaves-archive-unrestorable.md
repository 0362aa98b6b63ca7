# A replay did not find rows with U+FFFF in their key

**Found by** an independent model's test of the fixes. It was a regression.

**Symptom.** After an upgrade from `96ea947`, `archive status` promised a time whose restore failed at a change of such a row.

**Cause.** The last backup had the earlier keys. Their rewrite is not in the binlog, and the replay searched with the new weights.

**Fix.** A restore rewrites those keys before its replay. That also covers changes from before the upgrade, which a new backup alone would not.
The archive's digest of unlogged state now includes the functions version, so a backup follows the upgrade.

**Siblings.** A replay does not compare virtual columns, so their rebuild cannot stop it. It records no check, so the restored node still repeats that.

**Tests.** `upgrade_leaves_archive_unrestorable.py`, and table `u` of `replay_of_earlier_release_ddl_differs.py`.

**Cost.** A restore from an earlier release's backup reads each table with a key in a UCA 4.0 collation once more.
