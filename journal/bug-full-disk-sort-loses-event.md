# An event whose sort found a full disk was not repeated

**Found by** an independent model's test on a small tmpfs. A one-time event got error 1114 from its grouping, and was dropped without a commit.

**Cause.** The error had lost its cause, and the scheduler repeated only the failures that roll a transaction back.

**Fix.** The error keeps its cause. A lack of space, and a temporary file that is missing, short or cannot be opened, now repeat the run. In an event, no handler catches them, and a last run does not commit its open transaction after them.
A client's handler still catches them, since they fail only the statement.

**Test.** `TestOneTimeEventIsRepeatedAfterAStorageFailure`; the tester's script, which needs a mount, passes too. **Cost.** A one-time event whose sort never fits is repeated until it is dropped.
