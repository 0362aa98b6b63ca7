# A nearly full disk ended an event's run for good

**Found by** an independent model's test. `96ea947` has it too.

**Showed.** After a `DROP TABLE` on a nearly full disk, a one-time event whose transaction was older than 10 s was dropped without having committed.

**Cause.** `KillOldSnapshots` canceled the run as `KILL` does, and the scheduler repeats no killed run.

**Fix.** The cancellation has the full disk as its cause, so a run that has not committed is repeated.

**Tried.** That alone delayed the repetition by four times the run's duration, which is hours for a long run. The delay is now at most 10 s.

**Test.** `full_disk_kills_event_with_old_snapshot.py`.

**Cost.** A long body that a full disk keeps failing is repeated more often.
