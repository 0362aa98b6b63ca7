# A view used its reader's settings

Found by an independent model's test (`view_uses_settings_of_reader.py`).

**Symptom.** JSON_TABLE and WEEK gave other results in another session.

**Cause.** Both read the session at bind time.

**Fix.** JSON_TABLE takes the view's collation, and CREATE VIEW writes the mode into WEEK.

**Siblings and limits.** Existing views have not recorded their creator's week format, and keep using the reader's until they are created again.

**Test.** `test/repro/regression/view_uses_settings_of_reader.py`.

**Cost.** None measured.
