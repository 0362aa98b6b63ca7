# A rollback succeeded although the old source had other generated values

**Found by** generated DDL in an independent model's test (a `COALESCE` of times), and as a lead (the last bit of a stored `LOG10`). K78 has the same fix.

**Showed.** After a successful rollback, a stored generated column had another value than clients had read in the cluster.

**Cause.** MySQL's applier computes those columns again. The rollback compared only the rows with a zero date from `STR_TO_DATE`, and trusted every other expression.
It recorded at most 2,000 keys for a table, and then scanned the table in its freeze (K78).

**Fix.** The leader watches the applied transactions, and keeps the key of each written row of a table with a stored generated column. Every 500 ms it reads those rows from the source, and forgets the equal ones.
A rollback does the same before its freeze and in it, and is refused while a row differs. Without the keys, the table becomes pending for a scan: after a leader change, beyond 16 MiB of keys, or without a primary key.
The replicated records of single rows are gone.

**Weighed.** A resend cannot repair such a row, because the source computes it again. The refusal therefore names the remedy that works: make the column an ordinary one, and resend.
Replicated records for all such rows would grow with the writes, and their removal would race with the writers.

**Siblings.** An index on a virtual column is consistent with the source's own evaluation. The lead that the repair of a MyISAM table drops its checks was [already fixed](bug-rollback-drops-check-constraints.md): `ExecuteUnderFence` sets the version before every statement.

**Tests.** `rollback_misses_other_generated_value.py` and `zero_dates_are_scanned_in_rollback_freeze.py`.

**Cost.** The old source serves one lookup for each such written row, and one scan of those tables after each leader change.
A written table without a key is scanned in the freeze, unless `ddl.IsExactExpression` accepts its expressions. A leader of `96ea947` that follows a newer one lacks its records of zero dates.
