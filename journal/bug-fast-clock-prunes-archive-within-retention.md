# A fast clock prunes the archive (K14)

**Found by** an independent model's test, `fast_clock_prunes_archive_within_retention.py`.

**Symptom.** A leader whose clock was 30 days ahead deleted backups that were seconds old.

**Cause.** A backup's age was the difference of two wall clocks.

**Fix.** The progress sums the advance of the wall clock that no leader's monotonic clock confirmed. A manifest stores that sum, and the increase is subtracted from its age. This needs no quorum of clocks, so it also protects a single node.

**Siblings and alternatives.** A recovery time in the future stayed after the clock was corrected; it is now replaced.

**Tests.** The script, `TestClockJumpExpiresNoBackup` and `TestRecoveryTimeOfAFastClockIsReplaced`.

**Cost.** Backups are kept longer by the cluster's downtime.
