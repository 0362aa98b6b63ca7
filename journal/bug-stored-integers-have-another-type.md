# A grouped YEAR arrived as a date, and LAG of a false BIT as true

Found by an independent model's test with Connector/J.

**Symptom.** `SELECT YEAR(d) ... GROUP BY 1` declared `YEAR`, which the driver reads as a date. `LAG(bit)` declared `BIT` but sent digits, so 0 read as 48, or true. `MAX(NULLIF(bit, n))` with `GROUP BY` sent bytes.

**Cause.** MySQL describes the column of its temporary table, which is an `INT` or `BIGINT` for every computed integer. Transload described the expression.

**Fix.** `binder/sent_type.go` gives such an item a second type, which only result sets use. It applies to windows, `DISTINCT`, derived tables that are not merged, and groupings that no index can serve. Evaluation and stored values are unchanged, and there is no cost.

**Siblings.** Of 473 combinations of an expression and a query form, 166 differed before and 14 after. Those are `MONTH` and `EXTRACT`, which stay `BIGINT`: their length here is greater than MySQL's, and it also decides the precision of arithmetic on them.
The keys of `ROLLUP` and groupings by an indexed column can also have another width than in MySQL.

**Test.** `TestStoredIntegersHaveTheTypeOfTheTemporaryTable`, which fails without the fix. `test/repro/open/limits/integer_result_has_another_width.py` shows the rest.
