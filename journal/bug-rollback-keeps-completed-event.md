# A completed event stayed on the source after a rollback

**Found by** an independent model's test, once. It repeats every time on MySQL 5.7, because the cluster drops no event while that follows it.

**Showed.** An event without `ON COMPLETION PRESERVE` had run on the cluster. After the rollback it was `DISABLED` on the source, where MySQL would have dropped it, so its name stayed taken.

**Cause.** The rollback only changed the status of events, and the cluster had not dropped this one yet.

**Fix.** The rollback drops an enabled, unpreserved event whose last time the cluster has run.

**Test.** `rollback_keeps_completed_event.py`. **Cost.** None.
