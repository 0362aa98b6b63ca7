# Small differences in writes

Found by an independent model's test (`small_write_differences.py`).

**Symptom.** A duplicate of `INSERT ... SELECT` did not advance `AUTO_INCREMENT`, savepoint names kept accents, and a `DOUBLE(M, D)` copied to a `VARCHAR` kept trailing zeros.

**Cause.** These rules of MySQL were missing.

**Fix.** See `advanceCounter`, `savepoint.hasName` and `convertCopiedValue`.

**Siblings.** `INSERT ... SELECT` with an upsert or a trigger now reports no explicit id.

**Test.** statement_side_effects.txt and function_edge_cases.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.

## Equal JSON values and unmapped characters

**Symptom.** `'[1.0]'` replaced `'[1]'`, and sjis bytes without a Unicode character were rejected or cut off.

**Cause.** MySQL compares the documents of an updated row by value, and checks only the form of a multi-byte character.

**Fix.** `hasChangedValue` and `GetValidLength` do the same.

**Siblings.** `JSON_SET`, upserts and `ON UPDATE CURRENT_TIMESTAMP`; cp932, ujis, euckr and gb2312.

**Test.** stored_value_types.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** An update that changes only JSON columns compares the two documents. That was not measured.
