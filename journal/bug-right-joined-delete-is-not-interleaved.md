# A DELETE with RIGHT JOIN and several targets removed other rows

Found by an independent model's test (`right_joined_delete_is_not_interleaved.py`).

**Symptom.** It deleted children that MySQL keeps.

**Cause.** Only the first target of the text could be [interleaved](bug-joined-delete-misses-earlier-deletions.md).

**Fix.** Any target that is read first is.

**Test.** joined_cascades.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.
