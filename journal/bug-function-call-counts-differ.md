# Some stored functions ran in another number or order

Found by an independent model's test. Partly open.

**Symptom.** A function that counts its calls or reads the target gave other rows than in MySQL. For some inputs, 443ddc7 stored MySQL's rows.

| Form | Cause | Fix |
|---|---|---|
| An unmerged derived table in a correlated subquery | MySQL materializes it once. | It is stored once if it selects a volatile call without columns. |
| `<= ALL` or `ANY` of a `UNION` without `FROM` | MySQL computes its minimum once in a condition. | Likewise. |
| `UPDATE` or `INSERT ... SELECT` with `STRAIGHT_JOIN` | The planner chose another order. | With a volatile value, the first table stays first. |
| A write with `IN (SELECT f() ...)` | MySQL chooses by cost whether it repeats the subquery. | Error 1235 if `f` has only constant arguments, and has side effects or reads the target. |
| A write with `IN (SELECT ... WHERE column <= f())` | The same. | Error 1235 if `f` has only constant arguments and side effects. Lookup functions, and audit functions that are compared with no column, still run. |
| A value of a joined `UPDATE` | Except for its first table, MySQL evaluates the values for each joined row and keeps the first. It does so for that table too in a self-join, or if its primary key changes. | `orderJoinedValues`. Of 72 compared statements, 26 differed before and none after. |
| A `DETERMINISTIC` function in the `WHERE` of a joined `DELETE` | MySQL calls it once for constants, or once for each row of the first table. | `cacheConstants` and `cacheConditionForRow`. Caching the call instead of the whole condition was wrong beside a column of another table. |

**Siblings.** 229 statements were compared with MySQL 8.4 and 443ddc7. Still different: a function that only reads the target in the `WHERE` of an `IN` subquery, where a refusal
would reject ordinary lookups; joins whose order MySQL chooses by cost; and a `DETERMINISTIC` function of a later table in the condition of a joined `DELETE`.

**What failed.** [Caching every union](bug-tableless-subquery-repeats-function.md), and caching `ALL` inside `COALESCE`, which MySQL repeats.

**Test.** tableless_derived_calls.txt and joined_update_calls.txt in internal/sql/engine/testdata, and `TestWriteWithStatefulMemberIsRefused`. They replace `function_call_counts_differ.py`.
[joined-write-order.md](joined-write-order.md) continues with the open forms.

**Cost.** The refusal. A stored derived table has no index, so its subquery reads all of its rows.
