# A change of the migration's account blocked the rollback

Found by an independent model's test.

**Symptom.** After a `REVOKE` on the cluster, a rollback left both sides read-only. After a new password, none could begin.

**Fix.** After its drain, a rollback logs in again and checks the privileges for the fence, the read-only databases and the channel; a failure reopens the cluster. `resume --source` accepts new credentials after the cutover.

**Test.** `TestRollbackAfterChangesOfTheMigrationAccount`.

**Cost.** One login in the rollback's freeze.
