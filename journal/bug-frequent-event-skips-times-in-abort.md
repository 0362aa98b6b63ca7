# An event with an interval under a minute got no late run (K104)

**Found by** an independent model while it fixed longer intervals. A time within an aborted cutover or a rollback never ran.

**Cause.** The next regular run was taken to replace the missed one.

**Fix.** The last missed time now runs late for every interval from 10 seconds on.

**Remaining.** Shorter intervals still skip (`frequent_event_skips_times_in_abort.py`). The scheduler starts only once no time is missing, and their next time could pass during the creation of each late run.

**Test.** `TestEventsRunOnlyOnTheWritableSide`, with an interval of 10 seconds. **Cost.** One more temporary event on the source for each such event.
