# An upsert of a child deadlocked with an update of its parent

**Found by** an independent model's test. It was a regression of checking the parents of a row that has a duplicate.

**Cause.** The insert locked the duplicate and then waited for the parent. InnoDB checks a foreign key before it reaches that key's index.

**Fix.** `ForeignKeyChecks.BeforeUniqueCheck` locks the parents of the indexes up to each unique one before its check. A wait for a gap releases them again.

**Siblings.** `INSERT IGNORE` and `REPLACE` share that code.

**Test.** A scenario in test/isolation. **Cost.** One more lookup of a parent for each unique index at or after its foreign key's.

**Two regressions of this fix**, found by an independent model's test. In both, the insert held the parent during a wait in which InnoDB does not, so the other transaction's update of the parent got error 1213.

- InnoDB waits for the gaps of the earlier indexes first. `checkUniqueness` now looks for those before each parent's lock. The test is a scenario in test/isolation.
- A shared check of a duplicate waits here for a writer of its other columns. It now releases the parents for that wait, and locks them again afterward (`TestWaitForADuplicateHoldsNoParent`).

The cost is one more look at the gap locks for each unique index of a table with foreign keys.
