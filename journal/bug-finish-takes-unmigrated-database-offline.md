# `finish` locked out the application of a later database

**Found by** an independent model's test (`finish_takes_unmigrated_database_offline.py`).

**Showed.** After a cutover with `--external-fence`, another application created a database on the source. `finish` set `offline_mode`.

**Cause.** Without `--databases`, every name counted as migrated.

**Fix.** If the source has transactions of its own, each of its databases and tables must exist on the cluster. Without such transactions, a surplus only means that the cluster has dropped something.

**Test.** The script. **Cost.** None.
