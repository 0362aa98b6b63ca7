# An empty claim returned the previous id

Found by an independent model's test (`empty_claim_returns_previous_id.py`).

**Symptom.** `UPDATE ... SET id = LAST_INSERT_ID(id)` without a match reported the last job again.

**Cause.** The reply depended on the text having that call, not on its evaluation.

**Fix.** The call sets a flag, which a trigger's or function's call does not outlive.

**Test.** assigned_insert_ids.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.
