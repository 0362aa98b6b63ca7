# `verify` compared views and stored programs only by name

Found by an independent model's list of promises.

**Symptom.** After a body was changed with `sql_log_bin = 0`, `verify` reported equality.

**Fix.** Programs are compared by their tokens. For a view whose text is not the source's own, the source prepares both queries, and its optimizer trace gives their resolved texts without executing them. They differ if their sets of columns, functions, operators and values do. Any other mismatch is printed, and blocks nothing.

**What failed.** Comparing all tokens of the traces gave 4 false differences among 49 views: parentheses of joins, the wildcard in `EXISTS`, a collation in `JSON_TABLE`, and `ANSI_QUOTES`. The final rules gave none among 70 views on MySQL 8.4, and 3 inconclusive results. `EXPLAIN` was rejected because it may execute parts of a query.

**Test.** `TestVerifyComparesViewsAndStoredPrograms`.

**Later.** Before the cutover, the same tokens in another order are a difference too, and so are another result type, `sql_mode` or interval. For all views, that rule gave about 25 false differences among 1,000 generated ones on each of three versions. All had `USING`, or on MySQL 5.7 `RIGHT JOIN`, so those joins and `NATURAL` stay inconclusive: `test/repro/open/answers/verify_accepts_rearranged_view.py`. 47 result types and 11 schedules gave no false difference.

**Cost.** Three queries for each object, and twelve more for a streamed view.
