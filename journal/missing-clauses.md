# Clauses that the parser or binder lacks

Applications send `WITH ROLLUP`, windows over groups, `@v := ...`, `JSON_TABLE` and `VALUES ROW`. go-mysql-server rejects them or types
them by its own rules, and we may neither fork it nor build a second planner. Each is rewritten into something that it binds.

| Clause | Rewrite | Rejected option |
|---|---|---|
| `WITH ROLLUP` | A marker as the last group key. After binding, each key becomes a column of the grouping, and the expressions above read it. | `UNION ALL` of the levels reads the input once for each. Setting only the key's columns to NULL is wrong for `GROUP BY a + b, a`. |
| A window with `GROUP BY` or `HAVING` | The grouping moves into a derived table. | The binder fails as soon as it meets both. |
| `@v := x` | `@v OR marker OR x`, since `OR` has the next precedence. | Finding the end of `x` among tokens fails at an alias without `AS`. |
| `JSON_TABLE` | A derived table that gives our types to the columns of the library's node, which we execute. | Retyping after binding lets the binder report errors for the wrong types. |
| `VALUES ROW` | `UNION ALL`, in the text. | The library's node has its own typing, and parses in few places. |

What MySQL 8.4 showed, against my guesses:

- A variable is read in the type that it had when the statement started. An unset one is a binary string, so `@r := @r + 1` after
  `(SELECT @r := 0)` is a `DOUBLE`.
- With `ORDER BY` on one table, assignments run after the sort and skip the rows of `OFFSET`. In a join they run before the sort if its
  key is not in the first table. So a sorted join is refused.
- A bare `VALUES` statement ignored its `ORDER BY` and left each row in its own type. It stays refused.
- `FOR ORDINALITY` is signed, and a JSON null is SQL NULL even in a `JSON` column.

My own faults: column ids have 16 bits, so ids from 2^24 wrapped onto real columns; and `SUM(RANK() OVER ())` was moved into a
derived table without end. The parser takes only integers and `INTERVAL` literals as frame offsets; wrapping a fraction or a parameter in a
marker did not parse, so those stay refused.
