# One query moved the unfencing of most databases into a rollback's freeze

**Found by** an independent model's test of the stored fence.

**Showed.** With 2,000 databases, a query that began on the old source during a rollback made the freeze last 4 s instead of 0.1 s.

**Cause.** The databases in use were listed once, and the first batch with a lock timeout ended the work before the freeze.

**Fix.** They are listed before each batch, and a failed batch is repeated. The fourth failure leaves the rest to the freeze, because each costs a second on a source that hides its locks.

**Test.** `TestLateReaderLeavesOnlyItsDatabaseToTheRollbackFreeze`. **Cost.** One query for each 50 databases.
