# DDL on an invalid table stops a replay

**Found by** an independent model's test, `ddl_on_invalid_table_makes_archive_unrestorable.py`.

**Symptom.** After `promote --accept-differences`, `CREATE TABLE ... LIKE` an invalid table succeeded, and every restore failed at it.

**Cause.** The replay applied the migration's rule that such DDL needs a recopy.

**Fix.** A restore skips that rule, because the cluster executed the statement on the same catalog.

**Siblings and alternatives.** Views and `ALTER TABLE` take the same path. A standby keeps the rule, since its invalid tables are its own.

**Tests.** The script.

**Cost.** None.
