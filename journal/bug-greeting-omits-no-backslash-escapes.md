# The greeting omitted NO_BACKSLASH_ESCAPES

Found by an independent model's test (`greeting_omits_no_backslash_escapes.py`).

**Symptom.** A driver escaped its first statement with backslashes, which changed values or ran them as SQL.

**Cause.** The greeting had constant status flags.

**Fix.** They follow the global `sql_mode` and `autocommit`.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
