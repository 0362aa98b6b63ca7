# ALTER TABLE on a child waited for its parent's writers

Found by an independent model's test (`child_alter_deadlocks_with_insert.py`).

**Symptom.** A transaction that wrote both got 1213.

**Cause.** It locked the parents of all foreign keys.

**Fix.** It locks only those of new, changed or revalidated keys.

**Test.** `test/repro/regression/child_alter_deadlocks_with_insert.py`.

**Cost.** None measured.
