# A child INSERT that waited for a gap deadlocked an update of its parent

**Found by** an independent model's test (`child_insert_waiting_for_gap_deadlocks_parent_update.py`). It was a regression of [locking the parent before the index entries](bug-waiting-child-insert-deadlocks-parent-holder.md).

**Cause.** The write kept its parent's shared lock while it waited for a gap. InnoDB reaches the parent only after the primary index.

**Fix.** `publishEntries` looks for gaps before it locks the parents. If a gap appears during the wait for a parent, it releases the parents again.

**Siblings.** `UPDATE` and cascades share that code.

**Tests.** The script, and two scenarios in test/isolation. **Cost.** A write of a child looks for gaps twice. One without a parent waits for a gap in its foreign key's index before it gets error 1452.
