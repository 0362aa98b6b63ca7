# An UPDATE of one row with EXISTS was refused

Found by an independent model's test (`update_of_one_row_with_exists_is_refused.py`).

**Symptom.** `WHERE id = @id AND EXISTS (...)` got a needless 1235.

**Cause.** [The new refusal](bug-update-with-subquery-reads-new-value.md) did not count a user variable as a constant.

**Fix.** It does.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
