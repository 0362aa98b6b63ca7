# A switchover failed if a node of the primary failed during its checks

**Found by** an independent model's fault histories.

**Cause.** Only the attempt was retried, and not the checks before it.

**Fix.** If the source is a cluster, the checks are repeated after a transient error until `--timeout`.

**Sibling.** A primary without a quorum counted as one that withholds `standby_relation`, so the checks that need that answer were skipped. That error is now retried. This was found by reading, and no test shows it.

**Test.** `switchover_fails_at_restart_of_primary.py`. **Cost.** A cutover from a lost cluster fails after its timeout instead of at once.
