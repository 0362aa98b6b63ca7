# A full disk consumed a one-time event

**Found by** an independent model's reading. On a full tmpfs, the event logged error 1114 once, wrote nothing, and was dropped.

**Cause.** The scheduler repeated a run only after a loss of leadership. Error 1114 and a failed spill counted as errors of the body, although they come from the cluster's state.

**Fix.** A run that `txn.IsStorageFailure` ends before its first commit keeps its record. It is repeated after four times its duration: a one-time event until it succeeds, and a recurring one for 5 minutes.

**Siblings.** A deadlock and a lock timeout still end a run, as in MySQL. So does a handler that catches the error.

**Test.** `TestOneTimeEventIsRepeatedAfterAStorageFailure`. On the tmpfs, the event now writes its row once the space is back. **Cost.** A body that never fits is repeated until its event is dropped.
