# The first comparison reported false differences in a MyISAM table

**Found by** an independent model's test of the fix of [bug-dump-with-where-and-no-comments-loads.md](bug-dump-with-where-and-no-comments-loads.md), which caused it.

**Symptom.** Every cutover was refused for a table with equal rows.

**Cause.** The binlog omits `default_storage_engine`, so the catalog said InnoDB, and the scan read a changing MyISAM table as if under its snapshot.

**Fix.** Before a difference of rows is recorded outside a freeze, the source is asked for the table's engine. For another one than InnoDB, the table is left to the freeze. That also covers the scan after DDL, and catalogs of earlier releases.

**Test.** `test/repro/regression/comparison_reads_myisam_table_without_lock.py`.

**Cost.** Such a table lengthens the freeze, like any other outside InnoDB.
