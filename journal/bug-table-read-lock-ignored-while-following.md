# The stream ignored table locks

Found by an independent model's test (`table_read_lock_ignored_while_following.py`).

**Symptom.** Two tables read under `LOCK TABLES ... READ` or `FLUSH TABLES WITH READ LOCK` had a total that never existed. A default `mysqldump` of a following cluster was inconsistent.

**Cause.** The stream took no lock, and [the check of shared row locks](bug-shared-lock-ignored-by-stream.md) covers one transaction.

**Fix.** Both statements also lock a second key, which the stream takes from before it submits a batch, a large transaction or DDL until that is ordered. The status names the holders. The stream revokes their locks for a cutover, and at the lag at which it gives up an index build. A revoked holder gets 1152 before it can read a later state.

**Rejected.** The clients' own keys: a client's `RENAME` holds one while it waits for the end of a freeze, and revoking one would admit other clients. Failing the holder at the first change: no dump of a busy cluster would end.

**Wrong on the first try.** An idle session whose lock a rollback had ended still blocked the stream, and a cutover waited for the lag without ending the holder. `table_lock_survives_rollback.py` showed both.

**Siblings.** Cascades, DDL, account statements under the global lock, and a recopy, which does not wait but ends the holder.

**Tests.** `TestStreamWaitsForTableLocks` and `TestTableLocksOutlastNeitherRetentionNorFreeze` in test/migration.

**Cost.** The lag grows while a lock is held. With nine sessions on three nodes locking in a loop, the lag stayed below 0.2 s and the freeze took 108 ms.
