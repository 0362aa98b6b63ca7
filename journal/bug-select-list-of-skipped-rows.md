# The select list was computed for rows that a query did not return

**Found by** an independent model's test.

**Showed.** A paged `INSERT ... SELECT` with a sequence function stored 1, 2, 5, 6 instead of 1, 2, 3, 4, and an overflow on the first page failed every later one.
Under `sql_select_limit`, which JDBC's `setMaxRows` sets, a query called its functions for one row more than it returned, and locked that row.

**Cause.** `OFFSET` and `SQL_CALC_FOUND_ROWS` discarded rows after the select list. `sql_select_limit` stopped at the arrival of the first surplus row, in three places.

**Fix.** `LIMIT` computes the select list of its own query block only for the rows that it emits. One function applies `sql_select_limit`, and stops after the last row.

**What failed first.** Deferring every select list broke cases that had been right. MySQL computes the skipped rows too if it uses a temporary table: for windows, groups, `SQL_BUFFER_RESULT`, and an `INSERT` that reads its target.
Those, `DISTINCT` and sorted joins keep the earlier order.

**Remaining.** MySQL needs no temporary table for some of these, such as `GROUP BY` or `DISTINCT` of a primary key, and computes all rows of a sorted join. `SQL_CALC_FOUND_ROWS` under `sql_select_limit` still computes every row.

**Test.** The transcript `select_list_of_skipped_rows.txt`. **Cost.** None.
