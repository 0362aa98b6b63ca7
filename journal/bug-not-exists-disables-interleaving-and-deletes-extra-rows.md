# NOT EXISTS disabled the interleaving of a DELETE

Found by an independent model's test (`not_exists_disables_interleaving_and_deletes_extra_rows.py`).

**Symptom.** A `DELETE` with several targets removed rows that MySQL keeps.

**Cause.** Any [subquery on a cascading child](bug-joined-delete-with-not-exists-deletes-extra-rows.md) disabled it.

**Fix.** One that is correlated by its foreign key does not. The others still do.

**Test.** joined_cascades.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.
