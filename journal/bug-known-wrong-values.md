# Documented wrong values

Found by an independent model's test (`known_wrong_values.py`).

**Symptom.** `GROUP_CONCAT` evaluated a constant subquery in its `ORDER BY`, and a `TIME` column `BETWEEN` numbers beyond its range matched other rows than in MySQL.

**Cause.** MySQL skips such a key, and does not compare such a bound as a time.

**Fix.** The key is skipped, and the bound gets error 1235.

**Siblings.** The other cases remain in the open script, without an attempt.

**Test.** function_edge_cases.txt in internal/sql/engine/testdata, recorded on MySQL 8.4, and the example in docs/compatibility.md.

**Cost.** No format changes. Speed was not measured.
