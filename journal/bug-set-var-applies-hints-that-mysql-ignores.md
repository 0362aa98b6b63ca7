# Set var applies hints that mysql ignores

Found by an independent model's test (`set_var_applies_hints_that_mysql_ignores.py`).

**Symptom.** Trigger: SET_VAR(sql_mode=''), or a hint comment that follows an ordinary comment. MySQL 8.4 ignores both. Result: the truncated value is stored.

**Cause.** An earlier fix introduced it. parseHints (parser/hints.go, 3000eaf) accepts an empty string and searches all comments.

**Fix.** They are ignored.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
