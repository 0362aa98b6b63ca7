# Events ran times that `event_scheduler = OFF` should have skipped

**Found by** an independent model's test. `96ea947` has both forms.

**Showed.** After a period with the scheduler off and `read_only` on, up to 5 minutes of times ran at once, if both ended in the same second. And late runs kept starting for a second after the scheduler was turned off.

**Cause.** A read-only cluster did not advance an event's cursor. The worker of late runs did not read the variable between them.

**Fix.** A stopped scheduler skips times on a read-only cluster too, and each run checks the variable. A cluster that follows a source still leaves its cursors to the cutover.

**Test.** `TestDispatch` and `TestNoLateRunStartsAfterTheSchedulerIsOff`. The tester's two scripts pass on real processes.

**Cost.** None.
