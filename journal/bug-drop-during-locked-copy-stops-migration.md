# DDL during the preparation of a locked copy stopped a migration

**Found by** an independent model's test of the fixes. The window existed before, and the fix for many MyISAM tables widened it to about 10 ms for each table.

**Symptom.** A `DROP TABLE` of a MyISAM or MEMORY table stopped the load, or failed `verify`, with error 1146. A `CREATE TABLE` stopped the load with "has no consistent snapshots".

**Cause.** The tables were listed once, before their staging tables were created, and a missing table was no transient error.

**Fix.** Errors 1146 and 1049 repeat the snapshot. So does a table that a second listing finds, directly before the lock.

**Siblings.** A changed definition already repeated the snapshot. A table that is created between the second listing and the snapshot still stops the load until `migrate resume`, as before.

**Test.** `drop_during_locked_copy_stops_migration.py`.

**Cost.** One more query of the dictionary, if the source has such tables.
