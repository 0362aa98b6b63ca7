# A rollback left orphans in a table that was not migrated (K45)

**Found by** a review of the known limits (`rollback_leaves_orphans_in_excluded_table.py`).

**Showed.** The cluster deleted a row that an excluded table references. After the rollback, that table had an orphan, whatever its foreign key's action was.

**Cause.** The cluster lacks the child rows, and the old source applies its rows without foreign key checks.

**Fix.** While the old source follows, a write that removes a key of such a parent first looks for a child there. The fence keeps those children constant, so the answer stays true.
Without a child the write proceeds. With one it gets MySQL's error 1451, or 1235 if MySQL would cascade. The check is where the cluster runs its own referential actions,
so it covers `REPLACE`, cascades into the parent and `foreign_key_checks = 0`. It also covers databases that are not migrated.
The foreign keys are recorded with the cutover, because the reverse stream reads them only after the first writes.

**Rejected.** Refusing the cutover, or every delete of the parent, is much wider than the bug. Foreign key checks on the applier would repeat the cascades into migrated tables, and stop it at a `RESTRICT`.
Deleting orphans at the rollback cannot tell a changed key from a deleted one.

**Test.** The script. It was an expected failure, and now requires the refusals.

**Cost.** One round trip to the old source for each removed key of such a parent, on one connection for each node. While that source is unreachable, those writes fail until `migrate finish`.

**Hidden children** (`limited_account_misses_external_children.py`). An independent model's test showed that an account with grants on only the migrated databases sees no other foreign key.
The cutover now finds those in InnoDB's own list, and asks for `SELECT` on the child. It misses one if a database's name has characters that InnoDB encodes.
