# CREATE TABLE ... SELECT was two transactions

Found by an independent model's test (`create_table_select_is_not_atomic.py`).

**Symptom.** A concurrent insert was dropped with the failed table, and a leader change left an empty one.

**Cause.** The table was committed before its rows, and dropped again after a failure.

**Fix.** The statement locks the name and reserves the IDs. Its transaction sees the uncommitted table, and commits the definition with the rows, in memory or as files. A function that writes another table gets MySQL's 1746.

**Siblings and limits.** While a member runs an earlier release, the two parts are committed back to back after the rows are computed, and a failure between them gives 1180.

**Test.** `test/repro/regression/create_table_select_is_not_atomic.py`.

**Cost.** [Entry version 8](entry-version-8.md). FLUSH TABLES WITH READ LOCK waits for the whole statement.
