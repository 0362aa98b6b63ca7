# A source crash at the end of a rollback repeated an event

**Found by** an independent model's test.

**Symptom.** The source restarted writable, and ran a one-time event that the cluster had committed.

**Cause.** The rollback removed the persisted fence before it disabled completed events.

**Fix.** It restores the events first, and stops a scheduler that a restart has started before it lifts the fence.

**Failed.** Stopping the scheduler on MySQL 5.7 too hid that it had started events without recording them; `TestMySQL57EventStartedUnderTheFenceIsNotRepeated` caught that.

**Test.** `TestRollbackDisablesACompletedEventBeforeItRemovesThePersistedFence`.

**Cost.** None.
