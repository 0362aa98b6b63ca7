# A loaded default changed its bytes

Found by an independent model's test.

SHOW CREATE TABLE prints defaults in UTF-8, so the sjis default x'815f' became x'5c', which a MINIMAL insert then stored. `source/defaults.go` now reads the bytes of each default in such a character set, and of each that contains a question mark, on every version. That costs one query for each.

**Test.** `TestStatementsWhoseTextIsNotEnough`.
