# An emoji ended a utf8mb3 comparison

Found by an independent model's test.

**Symptom.** `name = 'bob😀'` matched, and deleted, `'bob'`.

**Cause.** An earlier fix keeps the bytes of such a literal, and its weights ended at the first invalid one.

**Fix.** Those bytes get weights above every character. No column can store them, so no stored key changes.

**Siblings.** Indexes, prefixes, `IN`, ranges and utf8mb3_bin. Under utf8mb3_unicode_ci, MySQL matches `'bob'` too.

**Test.** four_byte_operands.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
