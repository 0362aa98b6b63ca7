# Invalid dates from GREATEST and from parameters selected other rows (K21)

**Found by** an independent model's test (`invalid_date_selects_other_rows.py`), and by `invalid_date_in_variable_differs.py`.

| Form | Cause | Fix |
|---|---|---|
| `GREATEST(day, x) = day` matched a zero date | MySQL validates the result of `GREATEST` and `LEAST` against `sql_mode` when it compares it | The comparison is NULL. Indexes on such a comparison are rebuilt in an upgrade. |
| `? IN (day, ...)` and `? BETWEEN a AND b` read invalid text as the zero date | Only the right operand chose how text is read | The result is NULL. |
| `day > (SELECT ?)` and `day = CONCAT(?)` gave error 1525 | They counted as constants that MySQL validates at `PREPARE` | Only an equality that its optimizer rebuilds gives the error. |

**Depends on MySQL's plan.** `id = 1 AND day = @v` and `@v IN (SELECT day ...)`. `TestMySQLContradictsItself` shows MySQL giving the cluster's outcome under another plan.

**Remaining.** An invalid date from `GREATEST` that passes through `COALESCE`, `IF`, another `GREATEST` or `IN (subquery)` is still compared as a date.
`day = COALESCE(?)` of invalid text matches the zero date, and `DATE(?)` of a date with a zero month is NULL. These were not attempted.

**Tests.** The script, and `invalid_computed_dates.txt`. **Cost.** None.

**A regression** (an independent model's test). `LEAST` of `DATE` columns with a zero date also compared as NULL beside a `DATETIME`. MySQL inserts a cast there, if the operator is binary and neither operand is constant, and so compares the date.
Test: `extreme_date_beside_datetime.txt`.
