# DELETE ignored its own cascades

Found by an independent model's test (`delete_ignores_own_cascades.py`).

**Symptom.** On a self-referencing table it removed rows that MySQL keeps, and cascaded rows used up its LIMIT.

**Cause.** That of [buffered writes](bug-write-evaluates-all-rows-first.md).

**Fix.** The same. A scan of an index that `SET NULL` changes also continues with a new cursor after each deletion, to meet the entries added ahead of it.

**Test.** row_feedback.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** One seek for each deleted row in that last case.

**What failed.** I first repeated a sorted DELETE until it had filled its LIMIT. MySQL applies the LIMIT in the sort, so that deleted more than it does.
