# A joined DELETE called a function for rows outside the join

Found by an independent model's test. No release had this regression.

**Symptom.** `WHERE i.id IS NULL AND archive_order(o.id)` archived 10 orders instead of 2.

**Cause.** `interleaveDeletion` tested each condition on the target before the join.

**Fix.** It no longer applies to a statement with a volatile call; see [the repeated derived table](bug-joined-delete-rereads-derived-table.md).

**Test.** joined_cascades.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.
