# A cached user variable kept its earlier type

Found by an independent model's test (`cached_user_variable_keeps_earlier_type.py`).

**Symptom.** A repeated `DELETE ... WHERE column = @v` on a table with a cascade deleted other rows.

**Cause.** [An earlier fix](bug-insert-select-rereads-constant-condition.md) hid the variable from the planner, so the shared plan did not depend on its type.

**Fix.** The variable is recorded before it is cached.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
