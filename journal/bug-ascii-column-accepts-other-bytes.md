# An ascii column accepted other bytes

Found by an independent model's test.

**Symptom.** `x'41FF'` was stored where MySQL reports error 1366.

**Cause.** Every byte counted as valid in a single-byte character set.

**Fix.** A binary string ends at its first byte above 127, with that error or warning. As in MySQL, a copy from a column into `TEXT` is unchecked.

**Test.** parameter_contexts.txt in internal/sql/engine/testdata.

**Cost.** None measured; no format changes.
