# The left operand of IN (subquery) was evaluated for each row

Found by an independent model's test. No release had this regression.

**Symptom.** `INSERT ... SELECT ... WHERE @batch IN (SELECT ...)` wrote 2 rows instead of 4 if a trigger assigned `@batch`. A `DETERMINISTIC` function had the same effect.

**Cause.** `newCachedConstant` skipped the whole predicate.

**Fix.** `cacheQuantifiedOperand` caches the operand. Where MySQL runs a single-table statement, it does so only for a predicate without columns and stored functions.

**Siblings.** 160 combinations of statement, operand and `IN`, `NOT IN`, `ANY` or `ALL` equal MySQL 8.4.

**What failed.** Caching the operand like any other left 20 of them wrong.

**Test.** cached_quantified_operands.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
