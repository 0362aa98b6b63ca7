# A tiny JSON number equaled zero

Found by an independent model's test.

**Symptom.** The JSON values `0` and `1e-100` compared equal. Once updates kept equal documents, an update from one to the other was skipped; no release did that.

**Cause.** `CompareJSON` compares numbers of different types as `DECIMAL`, in which the double underflows.

**Fix.** Numbers that are equal as `DECIMAL` are also compared as doubles.

**Siblings.** Negative numbers, -0.0, integers above 2^53 and 1e300.

**Test.** stored_value_types.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** No format changes. Speed was not measured.
