# GET_LOCK in a condition ran for each row

**Found by** an independent model's test. After `UPDATE ... WHERE GET_LOCK('a', 0)`, one `RELEASE_LOCK` left the lock held. With `RELEASE_LOCK` or `IS_FREE_LOCK` in the condition, only the first row changed.

**Cause.** MySQL counts the five functions of named locks as constant for an execution, if their arguments are. In `UPDATE` and `DELETE` that holds only for a term without columns.

**Fix.** The binder wraps those calls in a cache. They stay volatile, so neither a plan nor its assumptions take a lock.

**Remaining.** Of 24 forms, five differ. MySQL also takes the lock if no row reaches the term, and under `EXPLAIN`. It takes it twice in the `ON` of an outer join.
Its `DELETE ... WHERE RELEASE_LOCK(...)` deletes nothing, apparently because it evaluates the condition twice.

**Test.** `named_lock_in_condition.txt`. **Cost.** None.
