# A stored program ignored sql_select_limit

**Found by** an independent model's test.

**Showed.** After its own `SET sql_select_limit = 2`, a procedure's query and cursor returned all rows, and `SELECT ... INTO` got error 1172.

**Cause.** No query below a stored program had a limit. MySQL only resets the variable for the duration of a `CALL`.

**Fix.** So does `saveProgramVariables`. Queries, cursors and `SELECT ... INTO` obey the variable everywhere, also in functions and triggers.

**Test.** `select_limit_in_programs.txt`. **Cost.** None.
