# An upsert of a child deadlocked with an update of its parent

**Found by** an independent model's test. It was a regression of checking the parents of a row that has a duplicate.

**Cause.** The insert locked the duplicate and then waited for the parent. InnoDB checks a foreign key before it reaches that key's index.

**Fix.** `ForeignKeyChecks.BeforeUniqueCheck` locks the parents of the indexes up to each unique one before its check. A wait for a gap releases them again.

**Siblings.** `INSERT IGNORE` and `REPLACE` share that code.

**Test.** A scenario in test/isolation. **Cost.** One more lookup of a parent for each unique index at or after its foreign key's.
