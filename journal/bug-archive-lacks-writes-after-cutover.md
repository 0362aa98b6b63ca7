# The archive lacks the writes after a cutover (K13)

**Found by** an independent model's test, `archive_lacks_writes_after_cutover.py`.

**Symptom.** With a slow backup, a write 62 s after the cutover was not restorable.

**Cause.** Those writes need one more backup, whose duration had no bound.

**Fix.** After the stream has caught up, the cutover takes backups until one lasts at most 15 s. Otherwise it is refused before the freeze.

**Siblings and alternatives.** The first attempt waited before the cutover's checks. It failed, because the backup preceded the stream's backlog. `migrate promote` at first did not wait, and left the same gap. It now waits for at most 30 s, because it ends an outage. After that it needs `--accept-data-loss`, and notes the gap.

**Tests.** `TestCutoverWaitsUntilBackupsAreShort` replaces the script, which takes the cutover's whole timeout. `TestPromotionWaitsForABackup` covers the promotion.

**Cost.** A cutover or promotion with an archive starts one short backup later, and needs a working store or `archive disable`.
