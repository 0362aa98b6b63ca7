# The status promises a restore that the store cannot give

**Found by** an independent model's test, `reenabled_archive_in_emptied_location_has_no_backup.py`.

**Symptom.** Also `deleted_last_manifest_is_never_replaced` and `archive_enable_on_leader_without_mount_loses_writes`. `archive status` showed the current time for an emptied location, after the loss of the last manifest, and for a leader that wrote below its missing mount.

**Cause.** The progress was the cluster's memory of the store. An archive was known by its location and the cluster's UUID alone.

**Fix.** A claim writes a random archive ID. Each member's probe and each task of the leader compare it, and another ID resets the progress. Before each upload, and after each backup, the leader lists what a restore from the last backup needs (`audit.go`). A missing manifest, file, change or segment withdraws the recovery time and starts a backup.

**Siblings and alternatives.** Lost files and segments, and a loss during a backup, are covered. Corrupt content is not: only `archive verify` reads it. A stale copy of the archive below a missing mount has the same ID, and is taken for the archive.

**Tests.** The three scripts, and `TestLostObjectStartsABackup`.

**Cost.** Up to four more requests for each upload, bounded to 1% of the time. The ID needs format version 11. `archive enable` of 96ea947 cannot pass it.
