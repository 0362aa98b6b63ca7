# Small differences in statements

Found by an independent model's test (`small_statement_differences.py`).

**Symptom.** Safe updates accepted `id IS NOT NULL` and rejected `1 = 0`. A row that failed its foreign key advanced `AUTO_INCREMENT`. `CHAR(... USING)` gave a false 1267. `INSERT ... SELECT` did not set `FOUND_ROWS()`.

**Cause.** Any term counted as a key range; the counter advanced before the check; `CHAR` had the coercibility of `CONVERT`; only sent rows were counted.

**Fix.** Each follows MySQL's rule: see `ScansWholeTarget`, `InsertAndCheck`, `bindCharactersAsText` and `rowCounter`.

**Siblings.** `IS NOT NULL` beside other terms, `WHERE NULL`, and `CREATE TABLE ... SELECT`, which leaves `FOUND_ROWS()` unchanged.

**Test.** statement_side_effects.txt and function_edge_cases.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
