# A read-only restore accepts writes

**Found by** an independent model's test, `read_only_restore_of_migrating_cluster_accepts_writes.py`.

**Symptom.** Clients and events wrote in the databases that the backup's migration did not cover.

**Cause.** The restore kept an access policy for only the migrated databases.

**Fix.** `--read-only` is rejected for such a backup. The script accepts that.

**Siblings and alternatives.** Clearing the policy's list was tried and dropped: the load takes that list for the databases that it owns, and a discard would drop them all.

**Tests.** The script.

**Cost.** The flag is unavailable for those backups.
