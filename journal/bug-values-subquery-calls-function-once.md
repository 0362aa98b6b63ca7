# A VALUES subquery called its function once

Found by an independent model's test (`values_subquery_calls_function_once.py`).

**Symptom.** `SET n = (VALUES ROW(next_number()))` stored one number in all rows. No release had this regression.

**Cause.** `VALUES` counted as a table, so the subquery was [cached](bug-tableless-subquery-repeats-function.md).

**Fix.** It counts as a query without `FROM`.

**Test.** tableless_derived_calls.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.
