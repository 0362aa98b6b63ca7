# LOAD DATA ignored session settings

Found by an independent model's test (`load_data_ignores_session_settings.py`).

**Symptom.** A backslash escaped under `NO_BACKSLASH_ESCAPES`, and variables had the wrong collation.

**Cause.** Both were constants.

**Fix.** They follow the mode and the database.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
