# Small differences in queries

Found by an independent model's test (`small_query_differences.py`).

**Symptom.** `sql_select_limit` missed `SELECT ... INTO` and applied to `EXECUTE` in a procedure. `JSON_REMOVE` ignored `[0]` of a scalar.

**Cause.** Only `sendRows` read the limit, and the frame of `EXECUTE` has no program. The last step of the path did not wrap a scalar.

**Fix.** `getSelectLimit` serves both, and `JSON_REMOVE` drops a last step that wraps.

**Siblings.** `[last]` and repeated `[0]`. The cases that depend on the plan remain in the open script, without an attempt.

**Test.** statement_side_effects.txt and function_edge_cases.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
