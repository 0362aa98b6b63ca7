# A duplicate in a secondary index locked its whole row (K111)

**Found by** an independent model's test (`duplicate_key_locks_whole_row.py`): after `INSERT IGNORE`, an update of another column of the existing row waited.

**Cause.** There was no lock on an index entry, so the uniqueness check kept the row's shared lock.

**Fix.** It exchanges that for the lock of the row's keys, which foreign key checks already use. Once a table has had such a duplicate, a write that removes a unique entry takes that lock too.

**Remaining.** The check itself still waits for a transaction that has changed other columns of the row. A follower's READ ONLY program was not attempted.

**Text that is no number** also locked a whole table with a `DECIMAL` key. It now selects the key of its numeric prefix, as for an integer (a scenario in test/isolation).

**Tests.** The script, a scenario in test/isolation, and `TestDuplicateKeyErrorKeepsOnlyASharedLock`, which had asserted the row's lock. **Cost.** In such a table, one more lock for each deleted row, until the leader changes.
