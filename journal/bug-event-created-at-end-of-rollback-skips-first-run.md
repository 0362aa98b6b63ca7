# An event that was created at the end of a rollback skipped its first time

**Found by** an independent model's random histories.

**Showed.** Ten events started in consecutive seconds, which kept the scheduler of the writable source off for 9 s. An event that was created meanwhile never ran its first time.

**Cause.** The events that can get a late run were listed once, before the wait for a second in which none starts.

**Fix.** A list that is older than 350 ms gets the new events before it is used.

That is done three times at most, or a steady creation of events would keep the scheduler off. One more listing follows the scheduler's start, and gives the remaining events their late runs.

**Limit.** That last step skips an event whose last time has passed too, which MySQL may or may not run, and it is not repeated after a fault.

**Test.** `event_created_at_end_of_rollback_skips_first_run.py`, `TestEventsThatAreCreatedJustBeforeTheSchedulerStartsRunOnce`. **Cost.** Up to four more listings.
