# Column definitions differed from MySQL's

Found by an independent model's test.

- The original name and table came from the stored column, so JDBC gave two columns of a join view the same name. They are now the name in the view or derived table, and the view.
- `character_set_results = binary` was treated as `NULL`. It now marks text as binary.
- MySQL stores a `DATETIME` parameter in a string column without its fraction. So does the cluster now, and for the siblings `TIME` and `TIMESTAMP`.

MySQL also gives an original name to the columns of its temporary tables, such as those of a `UNION`. That depends on its plan and is not reproduced.

**Test.** `test/repro/regression/result_metadata_differences.py`, which fails on 443ddc7.
