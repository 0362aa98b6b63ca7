# A prepared write converted strings by other rules

Found by an independent model's test (`prepared_write_converts_strings_differently.py`).

**Symptom.** A time that ends in `Z` got error 1292, `owner_id = ?` with `''` deleted the rows with 0, and `INTERVAL ? HOUR` did not round.

**Cause.** These parameters followed the rules of literals.

**Fix.** Each has [a context](bug-string-parameter-matches-neighboring-ids.md). Suffixes with digits, such as ` +0000 UTC`, still get 1292 in a strict write.

**Test.** parameter_contexts.txt in internal/sql/engine/testdata, recorded on MySQL 8.4.

**Cost.** None measured; no format changes.

**What failed.** Ignoring the `Z` in `BETWEEN`, `IN` and beside an expression, where MySQL rejects it.
