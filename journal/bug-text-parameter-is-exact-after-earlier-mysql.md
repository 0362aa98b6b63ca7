# After MySQL 5.7 or 8.0.21, arithmetic with a text parameter stored another value

**Found by** an independent model's test.

**Showed.** `price * ?` with 19.99 and `'2.5'` stored 49.98, and the source 49.97. `INTERVAL ? DAY` added three days instead of two.

**Cause.** Before 8.0.22, a parameter acts as a literal. The cluster gave it the type of the operand beside it at every version.

**Fix.** Below 80022 the text stays text, and an interval takes its leading integer. A `DECIMAL` variable in `EXECUTE` keeps its own scale instead of getting 30 digits.

**What failed.** `GREATEST(n, ?)` had relied on the conversion, and compared text. An unconverted `'2.5'` in an interval failed in a strict write, where MySQL gives no warning.

**Remaining.** Arithmetic on a parameter that is no number fails in a strict write, as before. MySQL 5.7 reads it as 0.

**Tests.** `TestParameterActsAsLiteralInMySQL57`; the tester's script passes with both sources. **Cost.** Such arithmetic has the source's 53 bits of precision.
