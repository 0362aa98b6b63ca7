# A promotion discarded transactions that waited for a table lock

**Found by** an independent model's test.

**Symptom.** `migrate promote` succeeded without 100 inserts that the leader had received.

**Cause.** The stream now waits for `LOCK TABLES` on the cluster, and a promotion ends the stream.

**Fix.** The promotion waits while the stream advances, and is refused, with the holder's ID, while a lock blocks it.

**Test.** `TestPromotionKeepsTransactionsThatWaitForATableLock`.

**Cost.** A quarter of a second for each promotion.
