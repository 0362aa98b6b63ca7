# A standby applies one commit in several steps

**Found by** an independent model's test.

**Symptom.** A standby served the table of `CREATE TABLE ... SELECT` without its rows, or only the MEMORY table's part of a transaction.

**Cause.** A cluster logs such a commit under several GTIDs, and flags all but the last as continued. The stream committed each by itself.

**Fix.** `commitJoiner` presents them as the parts of one transaction, whose last part has all their GTIDs. The stream already commits parts atomically, with a new table if the first part creates one.
A replay is unchanged, because it has no readers and already stops only between commits.

**Cost.** None. **Tests.** `standby_shows_half_of_create_table_select.py`, `standby_shows_half_of_mixed_transaction.py`.
