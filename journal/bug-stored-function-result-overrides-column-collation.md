# The result of a stored function overrode the collation of a column

**Found by** an independent model's test (`stored_function_result_overrides_column_collation.py`).

**Showed.** `DELETE ... WHERE name = f(...)` on a `latin1_bin` column removed three rows instead of one.

**Cause.** The result had the coercibility of a variable (2). MySQL gives it that of a literal (4).

**Fix.** It has 4. That alone made the script pass, but only with error 1235: a comparison refused computed utf8mb4 text beside latin1. MySQL converts each value, and fails with 3854 for one without an equivalent. Comparisons with a function's result now do so too.

**Remaining.** `COERCIBILITY` of a function that returns JSON, a number or a date is still 2 or 5.

**Tests.** The script, and `stored_function_collation.txt`.

**Cost.** As in MySQL, a result in `utf8mb4_unicode_ci` beside a literal in another utf8mb4 collation now gets error 1267.
