# A random sample was drawn again for each row

Found by an independent model's test (`random_sample_is_redrawn_for_each_row.py`).

**Symptom.** `id IN (... ORDER BY RAND() LIMIT 100 ...)` matched 88 to 119 rows.

**Cause.** Any volatile call made the whole subquery volatile.

**Fix.** An uncorrelated derived table or view with a LIMIT and a volatile call is stored once, and no longer makes its subquery volatile.

**Test.** stored_results.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Its rows are held in memory.
