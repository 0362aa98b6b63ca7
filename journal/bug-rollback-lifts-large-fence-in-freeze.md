# A rollback lifted a large fence in its freeze

**Found by** an independent model's test of the [fence triggers](bug-mysql57-accepts-writes-before-finish.md), which caused it.

**Showed.** With 8,000 tables on MySQL 5.7, both sides refused writes for 18 s instead of 0.1 s. With more, the attempt would time out.

**Cause.** The removal before the freeze ended with the timeout of the checks, and the freeze did the rest.

**Fix.** The leader lifts the fence in parts of half the timeout, for as long as each part advances. It repeats the checks after each, with a new timeout, because the cluster keeps accepting writes.
The read-only databases of MySQL 8 had the same limit, and are lifted in the same parts. A table in use no longer ends the removal of the others.

**Test.** `TestRollbackLiftsASlowFenceBeforeItsFreeze`, which delays each batch.

**Cost.** The command can last longer than its timeouts. Each part lists the triggers again.
