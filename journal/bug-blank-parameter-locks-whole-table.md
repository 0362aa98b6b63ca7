# A blank parameter locked the whole table

Found by an independent model's test (`blank_parameter_locks_whole_table.py`).

**Symptom.** `id = ? FOR UPDATE` with `''` locked every row. No release had this regression.

**Cause.** [To raise a warning](bug-prepared-write-converts-strings-differently.md), the string was replaced by one that no lookup accepts.

**Fix.** It becomes the number 0, which warns when it is evaluated.

**Test.** test/repro/regression/blank_parameter_locks_whole_table.py.

**Cost.** None measured; no format changes.
