# The refill missed a renamed MEMORY table and a large crashed MyISAM table

**Found by** independent models' tests of the refill. Both prevented a rollback.

| Script | Cause | Fix |
|---|---|---|
| `renamed_memory_table_is_not_refilled.py` | The leader looked the emptied table up by its name on the source. | The record lists the tables that were in MEMORY since the cutover. An unknown name refills each converted one. |
| `large_crashed_myisam_table_stops_rollback.py` | A table over 64 MiB is not checked after a restart. | It is repaired and refilled once the applier's error names it. |

**Cost.** The writers of such a table wait while the cluster reads it. A large table whose name MySQL encodes in its file name, as with a hyphen, still needs `REPAIR TABLE` by hand.
