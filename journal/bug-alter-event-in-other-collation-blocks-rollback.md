# ALTER EVENT under another collation blocked a rollback

**Found by** an independent model's test of the fixes. It was a regression of the rule that a definition that may differ blocks a rollback. The difference itself was older.

**Cause.** MySQL stores the session's `collation_connection` at every `ALTER EVENT`. The cluster did so only with `DO`, so the old source's event differed.

**Fix.** The cluster does as MySQL, for a client's statement and a streamed one. A replay of an earlier release's statement keeps the event's collation.

**Test.** `alter_event_in_other_collation_blocks_rollback.py`. **Cost.** None.
