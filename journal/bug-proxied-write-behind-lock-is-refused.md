# A proxied write behind a lock failed at a switch

Found by an independent model's test.

**Symptom.** An autocommit write that waited for the lock of an unmovable transaction got error 1317 at a cutover, or 1290 at a rollback. Nothing was lost.

**Cause.** The switch ended that transaction only after the fence.

**Fix.** If such a write outlasts the drain on any node, all nodes end their old idle transactions before the fence, and wait up to 0.5 s for the writes.

**Rejected.** Repeating the statement on the other side. It may have changed variables or tables outside InnoDB.

**Still open.** A holder that is not proxied, or that is running a statement: `test/repro/open/progress/proxied_write_behind_lock_is_refused.py`.

**Test.** `TestWriteThatOutlastsTheDrainEndsOnlyOldTransactions`. The first script passes too, but depends on timing.

**Cost.** Those transactions end even if the attempt is then aborted, or the write was only slow. An independent model's test showed that: `test/repro/open/progress/aborted_cutover_ends_unrelated_transaction.py`. No fix was tried.
