# An event that was created at the end of a rollback skipped its first time

**Found by** an independent model's random histories.

**Showed.** Ten events started in consecutive seconds, which kept the scheduler of the writable source off for 9 s. An event that was created meanwhile never ran its first time.

**Cause.** The events that can get a late run were listed once, before the wait for a second in which none starts.

**Fix.** A list that is older than 350 ms gets the new events before it is used.

**Limit.** The list is renewed three times at most, or a steady creation of events would keep the scheduler off. An event that is created after the last listing can still miss a time.

**Test.** `event_created_at_end_of_rollback_skips_first_run.py`. **Cost.** Up to three more listings.
