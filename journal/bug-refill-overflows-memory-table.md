# A refill stopped the reverse stream at a full MEMORY table

**Found by** an independent model's test of [the refill](bug-rollback-loses-memory-rows-after-restart.md).

**Symptom.** The applier stopped with error 1114, and the source got no later write.

**Cause.** The table was created under a larger session `max_heap_table_size`. A restart gives it the global one.

**Fix.** The leader [raises that limit](bug-large-memory-table-is-not-refilled.md), and skips the table if its account may not.

**Test.** `TestRefillRaisesTheHeapLimitForALargeTable`.

**Cost.** None.
