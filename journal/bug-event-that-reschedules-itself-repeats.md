# An event that rescheduled itself ran more often than in MySQL

**Found by** an independent model's reading, and confirmed against MySQL 8.4 with eight forms of `ALTER EVENT`.

**Cause.** MySQL disables an event at the start of its last run, and drops it afterward unless it is preserved. The cluster did both only afterward, and only if the definition was unchanged.

**Fix.** An `ALTER EVENT` of the last run starts from the status `DISABLED`. After that run, an event without `ON COMPLETION PRESERVE` is dropped even if it was altered.

**Remaining.** Another session that reschedules a preserved event during its last run leaves it enabled; docs/reference/events.md has that difference.

**Test.** `event_that_reschedules_itself_repeats.py`. **Cost.** None.
