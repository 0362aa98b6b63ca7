# A joined DELETE with OR missed its cascades

Found by an independent model's test (`left_joined_delete_with_or_misses_cascade.py`).

**Symptom.** `WHERE child.id IS NULL OR ...` kept rows that MySQL deletes.

**Cause.** Any condition but `IS NULL` counted as making the join an inner one.

**Fix.** `mayRejectNulls` considers `OR`; see [the joined deletions](bug-joined-delete-misses-earlier-deletions.md).

**Test.** joined_cascades.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.
