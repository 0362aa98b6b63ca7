# A join matched the adjacent BIGINT above 2^53 (K41)

**Found by** a developer's probes of index lookups.

**Showed.** `b.g = s.g AND b.x = s.text` on an index `(g, x)`, a join with a `DOUBLE` column, and `@double IN (SELECT id ...)` also returned the row of the adjacent id.

**Cause.** MySQL compares all digits in an index lookup. The binder predicted that only for text, and in a join only for the first column of an index.

**Fix.** It also predicts a lookup if the earlier parts of the index are equated with constants or with other tables, and for a `DOUBLE` operand or member of `IN`.
A volatile operand gets no second, exact condition, which would evaluate it twice.

**What failed.** Converting a `DOUBLE` such as 1e-100 to a `DECIMAL` made it equal 0.

**Remaining.** `@double IN (subquery)` on a column without an index compares doubles, as MySQL's scan does. MySQL's usual plan compared all digits there.

**Test.** `bigint_join_lookups.txt`. **Cost.** None measured.
