# The archive lacks the writes after a cutover (K13)

**Found by** an independent model's test, `archive_lacks_writes_after_cutover.py`.

**Symptom.** With a slow backup, a write 62 s after the cutover was not restorable.

**Cause.** Those writes need one more backup, whose duration had no bound.

**Fix.** After the stream has caught up, the cutover takes backups until one lasts at most 15 s. Otherwise it is refused before the freeze.

**Siblings and alternatives.** The first attempt waited before the cutover's checks. It failed, because the backup preceded the stream's backlog. `migrate promote` does not wait, since the source is lost by then.

**Tests.** `TestCutoverWaitsUntilBackupsAreShort` replaces the script, which takes the cutover's whole timeout.

**Cost.** A cutover with an archive starts one short backup later, and needs a working store or `archive disable`.
