# A new migration inherited the records of the last

**Found by** an independent model's test (`discarded_xa_transaction_blocks_next_migration.py`).

**Showed.** An XA transaction that `promote` had discarded made each cutover from the next source time out.

**Cause.** Only a discard and a standby's start deleted the migration's records.

**Fix.** `migrate start` deletes them too, which covers the missing GTIDs, the comparisons and the load's progress.

**Test.** The script. **Cost.** None.
