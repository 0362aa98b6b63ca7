# A rollback lost MEMORY rows after a restart of the old source

**Found by** an independent model's test.

**Symptom.** The rollback succeeded without acknowledged rows of a MEMORY table.

**Cause.** Only the restart of a relaxed source caused a comparison.

**Fix.** Any restart does; see [bug-rollback-ignores-failed-applier.md](bug-rollback-ignores-failed-applier.md). The rollback then refuses until the table is replaced on the cluster.

**Test.** `test/repro/regression/rollback_loses_memory_rows_after_restart.py`.

**Cost.** See there.
