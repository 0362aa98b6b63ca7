# Some stored functions ran in another number or order

Found by an independent model's test. Partly open.

**Symptom.** A function that counts its calls or reads the target gave other rows than in MySQL. For some inputs, 443ddc7 stored MySQL's rows.

| Form | Cause | Fix |
|---|---|---|
| An unmerged derived table in a correlated subquery | MySQL materializes it once. | It is stored once if it selects a volatile call without columns. |
| `<= ALL` or `ANY` of a `UNION` without `FROM` | MySQL computes its minimum once in a condition. | Likewise. |
| `UPDATE` or `INSERT ... SELECT` with `STRAIGHT_JOIN` | The planner chose another order. | With a volatile value, the first table stays first. |
| A write with `IN (SELECT f() ...)` | MySQL chooses by cost whether it repeats the subquery. | Error 1235 if `f` has only constant arguments, and has side effects or reads the target. |

**Siblings.** 229 statements were compared with MySQL 8.4 and 443ddc7. Still different: such a function in the `WHERE` of an `IN` subquery, one assigned to the nullable table of
a `LEFT JOIN`, and `RAND(seed)` in these subqueries. A refusal there would also reject ordinary lookup and audit functions.

**What failed.** [Caching every union](bug-tableless-subquery-repeats-function.md), and caching `ALL` inside `COALESCE`, which MySQL repeats.

**Test.** tableless_derived_calls.txt in internal/sql/engine/testdata and `TestWriteWithStatefulMemberIsRefused`. test/repro/open/answers/function_call_counts_differ.py has the open forms.

**Cost.** The refusal. A stored derived table has no index, so its subquery reads all of its rows.
