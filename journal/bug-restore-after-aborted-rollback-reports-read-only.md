# A restored cluster accepted writes while its status said read-only

**Found by** an independent model's test.

**Showed.** The archive's backup was from a rollback, which was then aborted. The restored cluster accepted writes, in phase `rolled_back`, and its status asked for a promotion.

**Cause.** The replay applied the archived change of the access mode, but the migration's record stayed that of the backup.

**Fix.** Only an abort or a promotion opens a cluster in a rollback. `state.LeaderElected` therefore moves an open, restored cluster to phase `completed`.

**Siblings.** A replay from a node or from files keeps the backup's mode, and so does `--read-only`. Both stay unfinished rollbacks, which matches their status.

**Test.** `TestRestorePastAnAbortedRollbackIsCompleted`. **Cost.** None.
