# A table's expression compared MONTHNAME in the table's collation

**Found by** an independent model's test of the fixes (`table_expression_compares_month_name_in_table_collation.py`). It was a regression of binding expressions in the table's collation.

**Showed.** In a `utf8mb3_bin` or `latin1_bin` table, the generated column `MONTHNAME(day) = 'march'` was 0, and 1 in MySQL. So were `DAYNAME`, `CONV` and `BIN`.

**Cause.** Between two operands of equal coercibility, the engine converted one whose text is ASCII to the other's character set. That is the rule of MySQL 8.0.21. MySQL 8.4 prefers Unicode, and `utf8mb4` or `utf32` over other Unicode sets.

**Fix.** `mergeTextRules` applies the rule of 8.4 first. The older rule remains where 8.4 gives error 1267, so that stored views and expressions still bind.
The rule does not follow `transload_mysql_version`, because an index may hold the value. These expressions have the values of `96ea947` again.

**Siblings.** A matrix of 22 operands in pairs, under three connection collations, also showed error 1267 for `utf16` beside `utf8mb4`. That is fixed.

**Tests.** The script, and `text_function_collations.txt`. **Cost.** None.
