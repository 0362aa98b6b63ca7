# The indexes of a temporary table were not counted

Found by an independent model's test: 30 indexes on long values took the node past 1.5 times `--memory`.

**Cause and fix.** An entry was charged as two primary keys. It is now charged by its encoded length.

**Test.** `test/repro/regression/temporary_table_indexes_exceed_budget.py`.

**Cost.** Each entry of a temporary table is encoded once more. Such tables get error 1114 earlier.
