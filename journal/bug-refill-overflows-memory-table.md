# A refill stopped the reverse stream at a full MEMORY table

**Found by** an independent model's test of [the refill](bug-rollback-loses-memory-rows-after-restart.md).

**Symptom.** The applier stopped with error 1114, and the source got no later write.

**Cause.** The table was created under a larger session `max_heap_table_size`. A restart gives it the global one.

**Fix.** A table above that limit is not refilled.

**Still open.** The rollback is refused until that table is replaced or dropped: `test/repro/open/progress/large_memory_table_is_not_refilled.py`.
The source cannot hold the rows with its own settings. Raising its global limit was not tried.

**Test.** `TestRefillSkipsATableThatTheSourceCannotHold`.

**Cost.** None.
