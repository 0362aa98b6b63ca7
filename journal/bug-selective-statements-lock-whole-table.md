# Selective statements locked the whole table

Found by an independent model's test (`selective_statements_lock_whole_table.py`).

**Symptom.** A write with `STRAIGHT_JOIN` and a range on the second table locked all of the first; no release had that regression. So does `id = 'undefined' FOR UPDATE`.

**Cause.** Only equalities reached a fixed first table. A string whose conversion warns is no key.

**Fix.** Ranges, `IN` and `OR` reach it too. For an integer key, `FindBound` looks up the numeric prefix of the string and raises the warning itself
(`invalid_numeric_key_locks_whole_table.py`). A strict write still fails at its first row, as in MySQL. A `DECIMAL` key is still scanned.

**Test.** `TestJoinedDeleteLocksOnlyPropagatedRange` and `TestInvalidNumberLocksOnlyItsKey`.

**Cost.** None measured; no format changes.
