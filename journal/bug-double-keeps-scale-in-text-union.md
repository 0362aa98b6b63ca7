# A `DOUBLE(M,D)` kept its trailing zeros in a `UNION` with text

**Found by** a developer's comparison with MySQL, while tracing [the padded `ROUND`](bug-round-of-quotient-has-false-digits.md).

**Showed.** `SELECT price FROM t UNION SELECT 'total'` returned `1.50` where MySQL 5.7 and 8.4 return `1.5`. `UNION`, `INTERSECT` and `EXCEPT` therefore matched other rows.

**Cause.** MySQL stores the number in the string column of a temporary table, which knows neither its scale nor `ZEROFILL`. The cluster used the number's own text.

**Fix.** A set operation or recursion converts it as a plain `DOUBLE`.

**What failed.** The same rule broke `VALUES ROW(PI()), ROW('a')`, whose values MySQL sends in their own types.

**Siblings.** 82 forms were compared with 8.4. 63 differed, and none does now.

**Test.** `double_in_text_union.txt`. **Cost.** None.
