# An opened empty table had no AUTO_INCREMENT value

Found by an independent model's test (`new_table_has_null_auto_increment.py`).

**Symptom.** `information_schema.TABLES` gave NULL instead of 1. No release had this regression.

**Cause.** Only a query initialized the counter.

**Fix.** So do DDL, maintenance, `SHOW CREATE TABLE` and the table option, on the node that runs them.

**Test.** test/repro/regression/new_table_has_null_auto_increment.py.

**Cost.** None measured; no format changes.
