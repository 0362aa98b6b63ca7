# A cascade left a virtual cell stale for an old member

Found by an independent model's test (`mixed_cluster_cascade_leaves_virtual_cell.py`).

**Symptom.** A member of d233862 returned the earlier value.

**Cause.** Cascades computed only indexed virtual columns.

**Fix.** They compute all of them while such a member exists.

**Test.** `test/repro/regression/mixed_cluster_cascade_leaves_virtual_cell.py`.

**Cost.** None measured.
