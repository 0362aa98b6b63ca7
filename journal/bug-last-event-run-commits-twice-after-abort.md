# The last run of an event committed twice after an abort

Found by an independent model's test.

**Cause.** When its scheduler starts, MySQL may run an event that has passed its last time, depending on the other events in its queue. The leader had created a late run too.

**Fix.** Before such a late run, the leader drops or disables the event, as its completion would.

**Test.** `TestLastTimeWithinAnAbortedCutoverRunsOnce`.

**Cost.** None measured.
