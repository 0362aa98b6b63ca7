# A proxied write behind a lock failed at a switch

Found by an independent model's test.

**Symptom.** An autocommit write that waited for the lock of an unmovable transaction got error 1317 at a cutover, or 1290 at a rollback. Nothing was lost.

**Cause.** The switch ended that transaction only after the fence.

**Fix.** If such a write outlasts the drain on any node, all nodes end their old idle transactions before the fence, and wait up to 0.5 s for the writes.

**Rejected.** Repeating the statement on the other side. It may have changed variables or tables outside InnoDB.

**Still open.** A holder that is not proxied, or that is running a statement: `test/repro/open/progress/proxied_write_behind_lock_is_refused.py`.

**Test.** `TestWriteThatOutlastsTheDrainEndsOnlyOldTransactions` and `switch_ends_blocker_of_proxied_write.py`. The first script passes too, but depends on timing.

**Second fix.** At first, all those transactions ended even if the write was only slow and the attempt was then aborted. An independent model's test showed that: `test/repro/regression/aborted_cutover_ends_unrelated_transaction.py`. The leader now lists the sessions that block a lock wait, from the source's `performance_schema` or its own lock table, and only those end. It repeats that every 20 ms, since a write can meet a lock later.

**Cost.** A blocker ends even if the attempt is then aborted. A source that cannot list its lock waits that way, such as MySQL 5.7 or the built-in upstream, still loses all old idle transactions.
