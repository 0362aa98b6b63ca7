# Some stored functions run in another number or order

Found by an independent model's test. Open.

**Symptom.** A function that counts its calls or reads the target gives other rows than in MySQL: in a derived table without `FROM` inside a correlated subquery, in `IN`, `ANY` or `ALL` of a `UNION` without `FROM`, and in `UPDATE a STRAIGHT_JOIN b SET b.n = f()`. For some of these, 443ddc7 stored MySQL's rows, because it read all rows first and called a value once for each updated row. `RAND(seed)` in a subquery's derived table also runs too often.

**Cause.** MySQL materializes such a derived table once, caches some of these unions, and obeys `STRAIGHT_JOIN`.

**What failed.** [Caching every union](bug-tableless-subquery-repeats-function.md). No fix was attempted for the others.

**Test.** test/repro/open/answers/function_call_counts_differ.py, which is expected to fail.
