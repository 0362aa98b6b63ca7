# The end of an idle binlog had two names

Found by an independent model's test.

**Symptom.** A position replica that had every transaction got 1236 at a failover.

**Cause.** Each node expires the last file by its own timer, and then starts an empty one.

**Fix.** A node that is asked for that empty file creates it, since the next transaction would. One that has expired the last file accepts its end.

**Siblings and limits.** The expired file's end is not stored, so a restart forgets it.

**Rejected.** A rotation through the log: it needs a leader, and the purges would still differ.

**Test.** `TestEndOfAnIdleLogIsValidBeforeAndAfterItsExpiry` replaces the script, which passes unchanged.

**Cost.** None.
