# A rollback did not restore the persisted `super_read_only`

**Found by** an independent model's test (`rollback_leaves_persisted_fence.py`).

**Showed.** After the operator's own `SET GLOBAL super_read_only = ON`, a cutover and a rollback, the source restarted read-only. In the opposite case, the operator's persisted value was removed.

**Cause.** The fence changes the running and the persisted value, and recorded only the first.

**Fix.** It records both. An abort and a rollback restore both. A record of an earlier release keeps the old behavior.

**Test.** `TestRollbackRestoresTheRunningAndThePersistedSuperReadOnly`, with five combinations. **Cost.** One query before the freeze.
