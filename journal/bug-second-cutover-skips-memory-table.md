# A cutover relied on an old comparison of a MEMORY table

**Found by** an independent model's test.

**Symptom.** After a restart of the source, a second cutover succeeded with rows that the source no longer had.

**Cause.** An equal comparison counted until the next DDL, although a restart changes such a table without a binlog event. Only an aborted cutover discarded it, and only if the catalog named the engine.

**Fix.** Each freeze of a cutover asks the source for its tables outside InnoDB, and compares them. Before that, the cutover opens the MEMORY tables, so that MySQL logs their loss and the stream applies it.

**Test.** `TestEachCutoverComparesTablesOutsideInnoDB`, also with MyISAM.

**Cost.** Two queries in the freeze, and one commit if such a table was compared before.
