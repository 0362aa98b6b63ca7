# A rollback that could not succeed stalled all commits

**Found by** an independent model's test of the fix of [bug-mysql57-rollback-times-out.md](bug-mysql57-rollback-times-out.md).

**Symptom.** One-row inserts waited 29 s, and the rollback was then refused.

**Cause.** The limit was a fifth of the source's rate, however low that was and however long the lag.

**Fix.** No limit applies if the lag would outlast ten timeouts. It is at least five commits per second, and delays each by at most 3 s.

**Test.** `TestComputeCommitLimit`.

**Cost.** With more than about three waiting clients for each transaction per second of the source, the lag no longer shrinks.
