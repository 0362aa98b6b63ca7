# An upsert of the id overwrote other rows

Found by an independent model's test (`upsert_of_id_overwrites_other_row.py`).

**Symptom.** With `id = VALUES(id)`, every later row of the statement was written over the first match.

**Cause.** A generated id passed to the next row whenever its row was not inserted, although the update had stored it.

**Fix.** The sequence keeps an id that the update stores, and gives MySQL's error 1869 if the update takes another reserved one. A sibling: a batch that passed the largest id repeated it, and now gets 1467.

**Test.** generated_ids.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.
