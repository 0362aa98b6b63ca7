# References to one CTE saw different rows

Found by an independent model's test (`cte_references_see_different_rows.py`).

**Symptom.** The self-join of a CTE with LIMIT had 3 of 100 rows.

**Cause.** Each reference had its own plan, and so its own choice among ties.

**Fix.** `Derived.IsStoredOnce`: a CTE with several references and a LIMIT, window or `ANY_VALUE` is evaluated once. A grouped CTE that selects an ungrouped column without `ANY_VALUE` is not covered.

**Test.** stored_results.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** Such a CTE is held in memory, and conditions are not pushed into it.
