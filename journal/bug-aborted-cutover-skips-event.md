# An aborted cutover skipped an event

**Found by** an independent model's test.

**Symptom.** A daily event that was due during an attempt that timed out ran on neither side.

**Cause.** MySQL skips the times of recurring events while its scheduler is off.

**Fix.** Before the scheduler starts again, the last missed time becomes a one-time event with the same definer, settings and body. The leader first commits that this time has run, so a failure in between skips it and cannot repeat it. An event with an interval under a minute only continues with its next time.

**Siblings.** A rollback skipped times in the same way, and events of unmigrated databases share the scheduler. Both are covered.

**Failed.** The first version kept that mark in each event's record on the cluster. An unmigrated event has none, and ran again at the next rollback.

**Test.** `TestTimesThatAnAbortOrRollbackSkipsRunOnceOnTheSource`.

**Cost.** An abort or rollback with such events takes up to a second longer, after the source accepts writes.
