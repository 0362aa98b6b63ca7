# A resend emptied the table of a standby

**Found by** an independent model's test of the fixes.

**Symptom.** A standby that was promoted during `migrate resend` on its primary had an empty table.

**Cause.** The resend is one commit with two GTIDs, `TRUNCATE` and the rows. `commitJoiner` joined only commits that start with `CREATE TABLE`.

**Fix.** That commit changes no row of the primary, so the standby records its GTIDs together and changes nothing. A client's `TRUNCATE` never has the flag of a continued commit.

**Sibling.** The first GTID of any joined commit counted as received. If the primary was lost before the last, `promote` waited for it and timed out. It now counts with its commit.

**Rejected.** Applying both atomically rewrites the table for nothing, and resets its counter until the next statement.

**Test.** `resend_empties_table_of_promoted_standby.py`. **Cost.** None.
