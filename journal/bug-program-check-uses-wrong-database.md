# The source's syntax check refused a valid procedure

Found by an independent model's test of an earlier fix (`program_check_uses_wrong_database.py`).

Its default database is `mysql`, so a multi-table DELETE with mixed qualification failed there. Only syntax errors and unknown variables now count. Selecting the real database would fail while the source lags behind its creation.

**Test.** `test/repro/regression/program_check_uses_wrong_database.py`.
