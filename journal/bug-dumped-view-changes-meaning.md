# A dumped view changed its meaning

Found by an independent model's test (`dumped_view_changes_meaning.py`).

**Symptom.** Restored views read other tables or returned other values.

**Cause.** SHOW CREATE VIEW printed text that needs the creator's sql_mode and default database.

**Fix.** It rewrites quotes, backslashes and ||, and qualifies tables and functions. Aliases keep the column names, also those that a view generates for repeated items, which the first fix missed. This happens on output, so it covers existing views.

**Test.** `test/repro/regression/dumped_view_changes_meaning.py`.

**Cost.** None measured.
