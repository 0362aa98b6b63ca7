# Binary data in a string parameter equalled the empty string

Found by an independent model's test.

go-sql-driver sends `[]byte` as text, so `NULLIF(?, '')` stored NULL for a PNG. Comparisons with PAD SPACE use index keys, which end at the first malformed byte. In UTF-8 collations other than UCA's, MySQL compares the rest as bytes.

**Fix.** If the keys are equal, `CompareStrings` compares the malformed remainders. Keys are unchanged, because stored ones could depend on them; sorting, grouping and index lookups still ignore a remainder.

**Cost.** A validation of strings that are equal but not identical.

**Test.** `TestMalformedTextDiffersFromItsValidPrefix`.
