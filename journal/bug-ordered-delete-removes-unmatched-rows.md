# Ordered delete removes unmatched rows

Found by an independent model's test (`ordered_delete_removes_unmatched_rows.py`).

**Symptom.** Trigger: DELETE FROM nodes WHERE parent_id IS NULL ORDER BY id LIMIT 100, on a tree whose foreign key has ON DELETE SET NULL. Also a stored function in WHERE with ORDER BY id DESC. Result: the whole tree is deleted; the second statement deletes two rows.

**Cause.** An earlier fix introduced it. planChange (dml/plan_change.go, 8e2ff03) buffers a sorted statement only if isUpdate, and the planner replaces the sort by an index order where MySQL's single-table DELETE does not.

**Fix.** A sorted DELETE is buffered unless MySQL can read it in index order: with a LIMIT or a range on the first key, and no condition for another index.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
