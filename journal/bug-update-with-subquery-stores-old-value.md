# An UPDATE with a subquery read the old value

Found by an independent model's test. No release had this regression.

**Symptom.** `SET quantity = quantity + 1000, total = quantity * 2 WHERE code = 3 AND NOT EXISTS (...)` computed `total` from the old quantity, and MySQL from the new one.

**Cause.** `predictBuffering` assumed that MySQL reads a changed index for any equality. It scans if the value is frequent or has another type or collation. `HAVING`, which prevents a semi join, was ignored.

**Fix.** A condition on a changed secondary index gets error 1235, because statistics decide. A subquery with `HAVING` counts as no semi join.

**Siblings.** A unique lookup in the subquery that converts a text column is refused too. Of 105 forms, 49 equal MySQL 8.4 and 56 are refused.

**Test.** `TestUpdateWithPlanDependentValueIsRefused`, and buffered_updates.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** The refusal includes statements for which 443ddc7 happened to store the same value as MySQL. Its message names the two rewrites.
