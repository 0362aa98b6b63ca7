# A copy from just after a restore elected itself

Found by an independent model's test.

The poll skipped learners, although those are promoted unaided. `recover` had the same bug.

**Fix.** The poll waits for learners if the silent members are a majority, or if the node is the only voter and a silent learner has joined. `ForceNewCluster` writes a witness, so the real first start needs no learner.

**Cost.** If that witness is lost, or belongs to another user, the first node serves only once another node is started.

**Test.** `TestCopyOfARecoveredDirectoryWaitsForItsLearners`.
