# A resumed rollback ran one-time events twice

Found by an independent model's fault run.

**Symptom.** The source restarted after a rollback had enabled its events, and before that had ended. Six of twelve one-time events committed twice there.

**Cause.** The restart ran them. The leader then gave them the cluster's status again, and MySQL may repeat a completed event that is enabled, depending on its position in the queue. One event alone did not show it.

**Fix.** An event whose `LAST_EXECUTED` on the source leaves no later time stays disabled. An abort enables only `REPLICA_SIDE_DISABLED` events, so it is not affected.

**Test.** `TestResumedRollbackDoesNotEnableAnEventThatTheSourceHasCompleted`. **Cost.** None.
