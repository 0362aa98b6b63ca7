# A DELETE with an OR of ranges locked the whole table

Found by an independent model's test (`straight_delete_with_or_of_ranges_locks_whole_table.py`).

**Symptom.** With `STRAIGHT_JOIN`, all rows of the first table were locked. No release had this regression.

**Cause.** An `AND` within `OR` [did not reach](bug-selective-statements-lock-whole-table.md) that table.

**Fix.** It does. So does `NOT`, by De Morgan's laws. A negated comparison and `NOT BETWEEN` of integers gave no index range in any statement, and now do.

**Test.** `TestJoinedDeleteLocksOnlyPropagatedRange`.

**Cost.** None measured; no format changes.
