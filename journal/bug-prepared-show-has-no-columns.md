# A prepared SHOW had no columns

Found by an independent model's test.

`Describe` handled only queries, so PHP's `bind_result()` failed. It now describes the query behind each listing. MySQL reports no columns for `SHOW CREATE`, `SHOW GRANTS`,
`SHOW PROCESSLIST`, `EXPLAIN` or `ANALYZE` either.

**Test.** `test/repro/regression/prepared_show_has_no_columns.py`, which fails on 443ddc7.
