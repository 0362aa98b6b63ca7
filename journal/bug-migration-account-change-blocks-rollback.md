# A change of the migration's account blocked the rollback

Found by an independent model's tests (`migration_account_change_blocks_rollback.py`, `other_revokes_leave_both_sides_read_only.py`, `revoked_replication_admin_blocks_rollback_end.py`).

**Symptom.** After a `REVOKE` on the cluster, a rollback left both sides read-only. After a new password, none could begin.

**Cause.** The reverse stream carries statements on that account to the old source, and nothing checked it again after the cutover.

**Fix.** After its drain, a rollback logs in again and checks the privileges for the fence, the read-only databases and the channel; a failure reopens the cluster. `resume --source` accepts new credentials after the cutover.

**Test.** `TestRollbackAfterChangesOfTheMigrationAccount`.

**Cost.** One login in the rollback's freeze.
