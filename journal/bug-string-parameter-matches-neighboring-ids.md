# A 64-bit id in a string parameter matched its neighbors

Found by an independent model's test (`string_parameter_matches_neighboring_ids.py`).

**Symptom.** `DELETE ... WHERE COALESCE(parent_id, id) = ?` removed other rows too.

**Cause.** Only a plain column made the comparison exact. Other operands compared as `DOUBLE`.

**Fix.** A string parameter becomes a number in comparisons, `IN`, `BETWEEN`, `CASE`, `FIELD`, rows and `IN (subquery)` of integers and decimals.

**Siblings.** About 950 pairs of statement and value were compared with MySQL 8.4. Only errors for invalid strings still differ.

**Test.** parameter_contexts.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** A statement whose contexts depend on each other is bound up to five times before it is cached.
