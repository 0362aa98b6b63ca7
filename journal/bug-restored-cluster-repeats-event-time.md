# A restored cluster could repeat an event's time

**Found by** an independent model's reading of the code. It was not shown on real processes.

**Cause.** The first tick skipped the times before its own second, which the original may have run too.

**Fix.** A restored cluster skips that second as well.

**Test.** `TestDispatch`.

**Cost.** None.
