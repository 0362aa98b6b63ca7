# A write waited for its whole timeout after the rebuild of a unique index

**Found by** a model's check of an upgrade from `a400a097`, with an `INSERT` right after the restart.

**Symptom.** A write that began to wait before the rebuild of a unique index on an expression failed with error 1205 after `innodb_lock_wait_timeout`, although the rebuild had long ended. The next write succeeded.

**Cause.** `waitForComputedKeys` kept checking the definition of its plan. A definition whose index has been replaced counts as stale for good, for the sake of older snapshots.

**Fix.** After the first check, it checks the current definition, and the statement is then planned again. **Siblings.** The other users of `findStaleKeys` do not wait.

**Test.** `TestWaitingWriteContinuesAfterTheRebuild`. **Cost.** None.
