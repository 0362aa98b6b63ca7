# A restart of a relaxed source ruled out the rollback

**Found by** an independent model's test.

**Symptom.** After a lag, a password change and a clean restart, every rollback was refused.

**Cause.** Nothing compared accounts, so a possible loss counted as a permanent failure.

**Fix.** A relaxed source can no longer lose commits; see [bug-relaxed-source-loses-rows-at-power-loss.md](bug-relaxed-source-loses-rows-at-power-loss.md). If its operator has turned off the redo syncs, the rollback compares passwords, locks, grants and roles.

**Failed.** Comparing the text of `SHOW GRANTS` reported `GRANT ALL ON *.*` as a difference.

**Test.** `test/repro/regression/relaxed_source_restart_ends_rollback.py`, `TestRestartOfASourceWithoutSyncsRequiresEqualAccounts`.

**Cost.** None.
