# Selective statements locked the whole table

Found by an independent model's test (`selective_statements_lock_whole_table.py`).

**Symptom.** A write with `STRAIGHT_JOIN` and a range on the second table locked all of the first; no release had that regression. So does `id = 'undefined' FOR UPDATE`.

**Cause.** Only equalities reached a fixed first table. A string whose conversion warns is no key.

**Fix.** Ranges, `IN` and `OR` reach it too. The string stays open, without an attempt: the scan is what raises its warning.

**Test.** `TestJoinedDeleteLocksOnlyPropagatedRange`, and test/repro/open/progress/invalid_numeric_key_locks_whole_table.py.

**Cost.** None measured; no format changes.
