# A readmitted node exited as removed

Found by an independent model's test.

**Symptom.** A removed node that was added again and started in a partition exited.

**Cause.** It decided from the removal in its own directory.

**Fix.** If the removal was stored before the start, the node waits for a leader's configuration.

**Test.** `TestReadmittedNodeWithItsStoredRemovalWaitsInAPartition` replaces the script, which takes 80 s and passes unchanged.

**Cost.** A removed node that is started without a reachable leader waits instead of exiting.
