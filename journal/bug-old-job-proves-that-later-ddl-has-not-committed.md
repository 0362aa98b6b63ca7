# An old interrupted job counted as proof that later DDL had not committed

**Found by** an independent model's reading. It was not shown on real processes.

**Cause.** After error 1180, a client's node repeats DDL if a job of its connection on that table still exists in a later term. A job of an earlier statement stays for 10 minutes, and met both conditions at once.
A commit that changes the table ends that job too. What was left is a statement that was still running on a leader which the node could not reach for 5 s, or one that leaves the table's version unchanged. Either could run twice.

**Fix.** Only a job from the term of the statement's first attempt or later counts, and the state must be of a term after that of the last attempt's commit ID.

**Test.** `TestCheckpointOfAnEarlierTermProvesNothingAboutALaterStatement`. **Cost.** A statement that a client repeats by itself, and that is interrupted before it claims the old job, gets error 1213 instead of another attempt.
