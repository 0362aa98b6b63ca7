# An event with an interval under a minute got no late run (K104)

**Found by** an independent model while it fixed longer intervals. A time within an aborted cutover or a rollback never ran.

**Cause.** The next regular run was taken to replace the missed one.

**Fix.** The last missed time now runs late for every interval from 2 seconds on. An event gets only one late run, because its next time could pass during the creation of each.

**Remaining.** Such an event can still skip a time that passes during that creation. One with an interval of a second gets no late run: its next regular run starts as soon.

**Test.** `TestEventsRunOnlyOnTheWritableSide`, with an interval of 10 seconds, and `frequent_event_skips_times_in_abort.py`. **Cost.** One more temporary event on the source for each such event.
