# A rollback to MySQL 5.7 times out on a busy disk

Open. Found by `TestMySQL57TakeoverAndRollbackUnderFaults`, which failed in two of four runs of the suite beside other disk load. An independent model's history check met it too.

**Symptom.** The rollback does not complete within the test's timeout. The cluster stays writable.

**Cause.** Inferred from the logs, not measured: since [the fix for a power loss](bug-relaxed-source-loses-rows-at-power-loss.md), the leader no longer relaxes a 5.7 source. It then applies more slowly than the clients write.

**Tried.** A rollback now freezes writes if the lag would drain within three quarters of `--timeout`. The test failed once more after that. It is unchanged.

**Not tried.** Slowing the cluster's writes while a rollback waits, and parallel apply on 5.7, whose group commit would share the syncs.
