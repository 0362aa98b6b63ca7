# An event that was created during the cutover never ran

**Found by** an independent model's test.

**Symptom.** The fence failed its body.

**Cause.** The decision to stop the scheduler preceded the event.

**Fix.** See [bug-cutover-fences-running-event.md](bug-cutover-fences-running-event.md).

**Test.** `TestEventThatIsCreatedDuringTheCutoverRuns`.

**Cost.** See there.
