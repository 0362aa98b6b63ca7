# An interrupted rollback or abort lost the last run of an event

**Found by** an independent model's random histories of faults.

**Showed.** The last time of a recurring event fell within a rollback, and the connection to the source broke between two statements. The event was gone, and that time ran on neither side.

**Cause.** The event was dropped or disabled before its late run was created, and the repeated step lists only enabled events.

**Fix.** The disabled late run is created first. Its name makes that repeatable, and it is enabled only after the event's completion.

**Test.** `TestLastTimeRunsAfterACrashBetweenItsLateRunAndItsCompletion`. **Cost.** None.
