# A restored cluster took over disabled events

Found by an independent model's test.

**Symptom.** A cluster was lost after its cutover. Its backup from before that caught up from the old source and cut over, and no event ran.

**Cause.** The first cutover had disabled the source's events and scheduler without a binlog event. The backup had no record of that.

**Fix.** An event stays enabled if the cluster's copy is, the source's is `REPLICA_SIDE_DISABLED`, and the source is the same server and already fenced. The cluster then keeps its own `event_scheduler`. Only later times run, because the lost cluster may have run any earlier one.

**Test.** `test/repro/regression/restored_cutover_disables_events.py`. **Cost.** None.
