# Dropped defaults, index lengths, and dates of MySQL 5.7

The checks of [writes](check-writes-and-ddl.md) and [expressions](check-sql-expressions.md) left these differences.

| Difference | Outcome | Test |
|---|---|---|
| Non-strict `SET c = DEFAULT` after `DROP DEFAULT` | Fixed. MySQL zeroes the value and keeps its NULL flag, but stores NULL in a table whose update it buffers. | dropped_defaults.txt |
| The `CREATE TABLE ... SELECT` copy of that column | It keeps `DEFAULT NULL`, as in MySQL's own binlog. | mysql_write_depends_on_plan_or_cache.py |
| `ON UPDATE` in the copy of a column without a default | Fixed: MySQL drops it. | dropped_defaults.txt |
| The last ID of a series | MySQL rejects it as the second row, and accepts it as the first or third. Transload accepts it. | mysql_write_depends_on_plan_or_cache.py |
| A hidden default in the load | Fixed for MySQL 8, whose `SHOW COLUMNS` has `DEFAULT_GENERATED`. That costs one query for a table with a time column without a default. MySQL 5.7 shows nothing. | load_keeps_hidden_default.py |
| `'x'` for `FLOOR(?)`, `CEIL(?)`, `ABS(?)` or `-?` after a `DOUBLE` | Fixed. The history of types ignored an invalid parameter, or converted it before the write became strict. | invalid_text_after_double.txt |
| An index on `REPLACE` | Strict writes and index builds get error 3907. MySQL 8.0.21 accepts the rows, so only version 80400 rejects them. The releases between were not measured. | replace_index_length.txt |
| An invalid key that a lenient write stored | MySQL stores each index expression in a hidden column, and computes it for every row that a write reads. So a strict index build, `UPDATE` or `DELETE` fails on it, even one that would correct it. Here they fail only for the rows that they match. | invalid_index_values.txt |
| Dates and times beside text in 5.7 | `CASE` compares text, and a user variable counts as a constant. An invalid constant date gets error 1235 instead of 1525. | mysql57_compares_times_with_text.py |

Before the change, 186 of 960 comparisons differed from 5.7.20. They cover three column types, eight predicates, and literals, program variables and user variables.

## Options that were not taken

- A copy without a default matches MySQL's source. But the binlog cannot express it, so a replay and the old source would get another definition.
- Error 1235 for that copy would reject ordinary backup copies of such tables.
- MySQL 5.7 compares an invalid constant date as text. Index ranges would need the same rule, and the statement already failed.
- Converting invalid text to a `DECIMAL` after any `DECIMAL` broke `SELECT ABS(?)`. It now applies only beside an integer.

## What remains

- MySQL 8.0.21 gives error 1525 for an invalid date in a user variable, and has its own rules for `CASE` of a `TIME`. The cluster returns 8.4's rows in these 64 of the 960 cases.
- Against 8.4, 52 of them differ, as before. Most are error 1525 on one side. Twelve give other rows: `CASE` of a `TIME` with a user variable or a fraction, and `>` with the program variables `'100000'` or `'2024-02-30'`.
- A non-strict index build that truncates keys reports the copied rows in MySQL, and 0 here.

## The same comparisons on MySQL 8.4

Twelve of 960 comparisons gave other rows than MySQL 8.4. `times_beside_text.txt` records each cause.

- `CASE` of a `TIME` compared text as text unless all of it was constant, and rounded a constant. MySQL always reads it as a `TIME(6)`. The binder now adds that cast.
- A program variable with February 30 is a date only in a condition. Elsewhere it is the zero date.
- `tm > v` for `'100000'` was no bug. Both servers compare text, and the two test databases had different collations.
- A sibling: `<` and `>` rounded a parameter to the scale of a `TIME` column. They no longer do.

## Error 1525 on one side

The 40 cases had two causes. MySQL's optimizer rebuilds each equality that a condition reaches through AND and OR, and then converts a variable as it does a literal.
The cluster binds `a <> b` as `NOT a = b`, so it had to learn how each predicate is nested. And MySQL 8.4 turns `BETWEEN` with equal constants into an equality.
The transcript invalid_dates_in_equalities.txt has both.

### Optional filters

That change broke the idiom `v = '' OR day = v`: MySQL drops a branch that a constant decides before it rebuilds the equalities. Each execution now evaluates those constants first.
Exempting every equality beside a constant would have been simpler, but returns rows where MySQL fails for `v = 'x'`.

A matrix found it: 50 forms, in a condition and in the select list, with five date operands, four invalid texts, and a literal, user variable, program variable or parameter.
It found two more causes. A program variable beside a constant date, as in `v > NOW()`, got error 1525. And `? < NOW()` was true instead of NULL, because only the right operand chose how text is read.

Without the refusals (error 1235), 800 of the 8,000 statements differed from MySQL 8.4 before, and 303 after. The rest have a unique key, a subquery, a row, `NULLIF`, a parameter before `IN`,
or February 30 in an index lookup. `test/repro/open/limits/invalid_date_in_variable_differs.py` shows some.
