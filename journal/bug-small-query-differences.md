# Small differences in queries

Found by an independent model's test (`small_query_differences.py`).

**Symptom.** `sql_select_limit` missed `SELECT ... INTO` and applied to `EXECUTE` in a procedure. `JSON_REMOVE` ignored `[0]` of a scalar.

**Cause.** Only `sendRows` read the limit, and the frame of `EXECUTE` has no program. The last step of the path did not wrap a scalar.

**Fix.** `getSelectLimit` serves both, and `JSON_REMOVE` drops a last step that wraps.

**Siblings.** `[last]` and repeated `[0]`.

**Test.** statement_side_effects.txt and function_edge_cases.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

## Merged functions, MAX of an ENUM, and joined writes

**Symptom.** A view's function ran for unread columns and unjoined rows, and so raised false errors. `ORDER BY MAX(enum)` sorted text. A joined `DELETE` did not see its cascades.

**Cause.** MySQL merges the view, sorts an ENUM column of a temporary table, and deletes from the first table of a join at once.

**Fix.** planner/merged_call.go, binder/stored_value.go and dml/joined_deletion.go. The last applies only where `STRAIGHT_JOIN` or `LEFT JOIN` fixes the order, and [not to all such joins](bug-joined-delete-misses-earlier-deletions.md).

**Siblings.** Nested views, outer and semi joins, CTEs; `SET`, windows and derived tables; stored functions in joined updates.

**Test.** merged_calls.txt, stored_value_types.txt and joined_cascades.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** As in MySQL, a view's function runs for each joined row, and such a `DELETE` uses nested loops. A join of 20,000 rows with such a view of 1,000 took 0.7 to 0.9 s instead of 0.06 s, in two runs on a busy host.
