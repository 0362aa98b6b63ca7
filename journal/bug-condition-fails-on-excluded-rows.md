# A condition failed on excluded rows

Found by an independent model's test (`condition_fails_on_excluded_rows.py`).

**Symptom.** Reads of a key-value table got 3141 or 1690 for rows outside the result.

**Cause.** Conditions moved before the subquery or join that guards them.

**Fix.** A condition that parses a text column as JSON, or subtracts from an unsigned one, keeps its position among subqueries and is tested after the joins, unless its table has a functional index.

**Test.** guarded_conditions.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Such a condition is evaluated twice in a join; see [the slow join](bug-json-filter-after-join-is-quadratic.md).
