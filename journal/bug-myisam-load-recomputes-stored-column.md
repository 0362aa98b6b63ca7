# The copy of a MyISAM table computed stored columns again

Found by a tester, together with `myisam_check_constraint_stops_load.py`.

**Cause.** The locked copy was a temporary table `LIKE` the original. It computed stored columns in its own time zone, which verification, reading the same copy, could not see. MySQL also refuses to rename such a table if it has an unnamed `CHECK` constraint.

**Fix.** The temporary table's stored columns become ordinary ones, and its `CHECK` constraints are dropped. A column keeps its SRID: a tester found that MySQL otherwise refuses the change under a spatial index.
The session also raises its `max_heap_table_size`, because a lowered global one stopped the copy of a MEMORY table.

**Test.** `TestSmallTablesOutsideInnoDBAreCopiedUnderWrites`. **Cost.** Up to two more statements for each table under the lock.
