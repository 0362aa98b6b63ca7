# A moved READ ONLY transaction kept metadata locks after ROLLBACK TO

**Found by** an independent model's test of the fixes. It was a regression of the fix that carries those locks to the leader.

**Symptom.** On a follower, `SAVEPOINT s; TABLE a; DO GET_LOCK(...); ROLLBACK TO s` left `ALTER TABLE a` waiting.

**Cause.** The move sent all locks before it repeated the savepoints.

**Fix.** Each repeated savepoint carries only the locks that precede it.

**Test.** `moved_read_only_transaction_keeps_lock_after_savepoint.py`. **Cost.** None.
