# An interrupted backup or restore breaks the next step

**Found by** an independent model's test, `late_upload_damages_repeated_backup.py`.

**Symptom.** Also `backup_killed_at_manifest_cannot_be_repeated` and `power_loss_after_restore_keeps_node_from_starting`. A late upload replaced a file of the repeated backup; a temporary manifest blocked the repetition; the directory `restore` came back after a power loss.

**Cause.** Attempts shared object names. The repetition did not know temporary names. The removal was not synced.

**Fix.** Only the first attempt uses plain names; later ones add the SHA-256. Temporary names are accepted. The data directory and its parent are synced.

**Siblings and alternatives.** A late `manifest.json` had the same effect, so a repeated manifest is also stored under a number. A killed write of the owner object is covered.

**Tests.** The three scripts, `TestLateRequestOfAnInterruptedAttemptDamagesNothing` and `TestBackupIsRepeatedAfterAKillDuringAnyWrite`.

**Cost.** A backup that was repeated, or moved to another node, has format version 2, which 96ea947 refuses.
