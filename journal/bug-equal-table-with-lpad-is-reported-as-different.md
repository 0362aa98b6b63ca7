# An equal table with `LPAD(number, 6, 0)` was reported as different

**Found by** an independent model's test.

**Showed.** The source created such a table during the stream. The comparison blocked it, and the cutover was refused.

**Cause.** MySQL converts a number that is an argument of `LPAD` or `REPLACE` to a literal. The source prints both sides' expressions for the comparison, and gave the two literals different introducers.

**Fix.** The printed forms lose their introducers, as the definitions themselves already did.

**Test.** `equal_table_with_lpad_is_reported_as_different.py`.

**Cost.** None.
