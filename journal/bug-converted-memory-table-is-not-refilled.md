# A converted MEMORY table is not refilled (open)

Found by an independent model's test.

**Cause.** The refill covers the tables that are in MEMORY on either side when the leader notices the restart. The applier may have converted the emptied table before that. The comparison then refuses the rollback until the table is replaced on the cluster.

**Why it stays.** The leader would have to record each such table until the source has applied its conversion. That was not tried.

**Test.** `test/repro/open/progress/converted_memory_table_is_not_refilled.py`.
