# Prepared results had another number and other lengths

Found by an independent model's test.

- A `UNION` did not round a `FLOAT(7, 2)` to the scale of its `DOUBLE` column. The text protocol hid that. The conversion now rounds, so comparisons and `DISTINCT` agree with MySQL too.
- `MAX` of a `BOOL` kept the length 1, which drivers map to Boolean. Computed columns, also subqueries and window functions, now have the full length.
  With `GROUP BY`, MySQL 8.4.2 reported 1 for a plan with a temporary table; that is not reproduced.
- MySQL reports the length 1 for `TINYINT(1) UNSIGNED`, although `SHOW CREATE TABLE` omits it. The catalog now keeps it.

**Cost.** Such a column needs entry version 8; DDL during a rolling upgrade omits the width. A load cannot learn it from a source that does not print it.

**Test.** `test/repro/regression/prepared_result_differences.py`, which fails on 443ddc7.
