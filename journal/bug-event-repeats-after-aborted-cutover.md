# An event of MySQL 5.7 ran again after an aborted cutover

**Found by** an independent model's test.

**Symptom.** One time committed on the source, and again on the cluster after the next cutover.

**Cause.** Under `super_read_only`, 5.7 starts events without recording it. Only the rollback allowed for that.

**Fix.** The abort also skips all earlier times on the cluster.

**Test.** `TestEventThatMySQL57StartsUnderTheFenceOfAnAbortedCutoverRunsOnce`.

**Cost.** None.
