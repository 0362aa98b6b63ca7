# A cutover ended a session for a temporary table that it had dropped

A lead of an independent model's test. With `lower_case_table_names=1`, the proxy compared the names in `CREATE` and `DROP` exactly.
After a `DROP` that differs only in case, the inspection of the session now decides, as it does after a `CALL`.

**Test.** `test/repro/regression/proxy_misses_drop_in_other_case.py`. **Cost.** None.
