# An upsert updated another row after a unique key was dropped and added again

**Found by** an independent model's test, and narrowed down with 13 forms of `ALTER TABLE` against MySQL 8.4.

**Cause.** An `ALTER TABLE` that only drops indexes and adds the same ones is no change for MySQL, which keeps their order. The cluster moved them to the end, so a row that collided on two keys updated the other duplicate.

**Fix.** `restoreOrderOfUnchangedIndexes` keeps the order, except with `ALGORITHM=COPY`.

**No bug.** After other changes in place, InnoDB checks a new index last until it loads the table again. `mysql_write_depends_on_plan_or_cache.py` shows MySQL giving the cluster's row after a restart.

**Test.** upsert_after_index_is_added_again.txt. **Cost.** None.
