# A converted MEMORY table was not refilled

Found by an independent model's test.

**Cause.** The refill covered the tables that were in MEMORY on either side when the leader noticed the restart. The applier may have converted the emptied table before that. The comparison then refused the rollback.

**Fix.** MySQL logs a `TRUNCATE` when it first opens such a table. The leader already read those, and now refills the cluster's table of that name. It skips a table that a foreign key references, whose `TRUNCATE` would stop the applier.

**Not covered.** A table that was also renamed, and versions of MySQL that do not mark that statement with a comment.

**Test.** `test/repro/regression/converted_memory_table_is_not_refilled.py`. **Cost.** A table that has replaced a MEMORY table is refilled too.
