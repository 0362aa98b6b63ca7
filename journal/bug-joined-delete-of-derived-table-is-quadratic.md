# A joined DELETE with a derived table took quadratic time

Found by an independent model's test. No release had this regression.

**Symptom.** 3,000 rows took over 10 s instead of under 0.1 s.

**Cause and fix.** Those of [the repeated derived table](bug-joined-delete-rereads-derived-table.md).

**Test.** joined_cascades.txt in internal/sql/engine/testdata shows by its rows that the table is computed once. It measures no time.
