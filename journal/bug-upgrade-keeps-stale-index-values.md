# An upgrade kept index values of earlier functions

Found by an independent model's test (`upgrade_keeps_stale_index_values.py`).

**Symptom.** A search missed a row that an earlier release had stored.

**Cause.** Nothing recorded which functions had computed the keys.

**Fix.** A record holds that version. After an upgrade, the leader scans each table with such an index, and rebuilds it online if a key differs.

**Siblings and limits.** [Statements wait for that check](bug-stale-index-values-before-rebuild.md). A rebuild that finds a duplicate is logged and leaves the index as it is.

**Test.** `test/repro/regression/upgrade_keeps_stale_index_values.py`.

**Cost.** One scan of each such table.
