# Load data replace accepts short lines

Found by an independent model's test (`load_data_replace_accepts_short_lines.py`).

**Symptom.** Trigger: the default strict mode, REPLACE, and a line with too few fields. Result: success with a warning; the existing row's price becomes 0.

**Cause.** An earlier fix of this round introduced it. buildRow (engine/load_rows.go, 4110242) only warns with 1261 and stores the implicit default, although REPLACE does not imply IGNORE.

**Fix.** Warnings 1261 and 1262 are errors in a strict statement.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
