# The leader rarely tuned an old source whose workers deadlock

**Found by** a full run of CI, in which `TestWorkersThatDeadlockOnReusedKeysAreReducedToOne/8.4` failed.

**Showed.** The rollback timed out after 60 s. The leader relaxed the source only after 52 s, and reduced its workers 3 s later.

**Cause** (from the log and the code). The leader restarts only an applier that commits within a sample of 50 ms. Workers that deadlock sleep for a second before each retry, so most samples miss them.

**Fix.** A retried transaction since the previous sample counts as activity too.

**Test.** That test, unchanged. It showed the bug only now and then. **Cost.** One query for each sample without a commit.
