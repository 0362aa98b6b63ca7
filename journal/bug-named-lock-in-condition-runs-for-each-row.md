# GET_LOCK in a condition ran for each row

**Found by** an independent model's test. After `UPDATE ... WHERE GET_LOCK('a', 0)`, one `RELEASE_LOCK` left the lock held. With `RELEASE_LOCK` or `IS_FREE_LOCK` in the condition, only the first row changed.

**Cause.** MySQL counts the five functions of named locks as constant for an execution, if their arguments are. In `UPDATE` and `DELETE` that holds only for a term without columns.

**Fix.** The binder wraps those calls in a cache. They stay volatile, so neither a plan nor its assumptions take a lock.

**Without rows.** MySQL also takes the lock if no row reaches the term. `EvaluateLockConditions` now evaluates the conjuncts without a column before the first row.
Its first version took a lock beside a false literal and under `LIMIT 0`, where MySQL takes none. Of 56 statements, three still leave another count of locks.

An independent model's test then found that it ran the call behind a false subquery, `1 = 0` or `key IS NULL`, so a session held or lost a lock unknowingly.
The early call is now limited to a statement without those, and without a join or a derived table (`named_lock_behind_guard.txt`).

**Remaining.** `FROM DUAL` makes the call before a subquery that precedes it. Without rows, no lock is taken for a call in one term with a column, such as `s = 9 OR GET_LOCK(...)`, or under `EXPLAIN`. MySQL takes it twice in the `ON` of an outer join.
Its `DELETE ... WHERE RELEASE_LOCK(...)` deletes nothing, apparently because it evaluates the condition twice.

**Tests.** `named_lock_in_condition.txt` and `named_lock_without_rows.txt`. **Cost.** None.
