# An implicit TRUNCATE emptied a later table after a rollback

**Found by** an independent model's test.

**Symptom.** The following cluster served an InnoDB table as empty, which had replaced a MEMORY table while the old source was down.

**Cause.** The source logged the loss of the MEMORY table's rows as its own transaction. The [refill](bug-rollback-loses-memory-rows-after-restart.md) recognized that only for tables that still existed.

**Fix.** Each new session of the leader looks for such transactions, and also recognizes them by MySQL's comment.

**Test.** `TestTruncationOfAReplacedMemoryTableIsNotAppliedAfterARollback`.

**Cost.** None.
