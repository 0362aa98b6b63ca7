# A DELETE with STRAIGHT_JOIN locked all rows

Found by an independent model's test. No release had this regression.

**Symptom.** `ON l.old_id = o.id WHERE l.old_id = 3` locked every order.

**Cause.** `interleaveDeletion` moved the conditions into a subquery, from which no constant reaches the target.

**Fix.** It no longer applies where they may give the target an index range (`mayImplyIndexRange`). See also [the repeated derived table](bug-joined-delete-rereads-derived-table.md).

**Test.** `TestJoinedDeleteLocksOnlyPropagatedRange`.

**Cost.** Such a join [does not see its cascades](bug-joined-delete-misses-earlier-deletions.md), as in 443ddc7.
