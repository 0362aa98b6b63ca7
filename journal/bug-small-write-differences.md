# Small differences in writes

Found by an independent model's test (`small_write_differences.py`).

**Symptom.** A duplicate of `INSERT ... SELECT` did not advance `AUTO_INCREMENT`, savepoint names kept accents, and a `DOUBLE(M, D)` copied to a `VARCHAR` kept trailing zeros.

**Cause.** These rules of MySQL were missing.

**Fix.** See `advanceCounter`, `savepoint.hasName` and `convertCopiedValue`.

**Siblings.** `INSERT ... SELECT` with an upsert or a trigger now reports no explicit id. Equal JSON values and unmapped sjis characters remain in the open script, without an attempt.

**Test.** statement_side_effects.txt and function_edge_cases.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
