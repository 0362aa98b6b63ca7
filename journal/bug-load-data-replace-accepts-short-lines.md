# Load data replace accepts short lines

Found by an independent model's test (`load_data_replace_accepts_short_lines.py`).

**Symptom.** Trigger: the default strict mode, REPLACE, and a line with too few fields. Result: success with a warning; the existing row's price becomes 0.

**Cause.** An earlier fix introduced it. buildRow (engine/load_rows.go, 4110242) only warns with 1261 and stores the implicit default, although REPLACE does not imply IGNORE.

**Fix.** Warnings 1261 and 1262 are errors in a strict statement.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

## An unterminated last line

**Symptom.** Its surplus field gave error 1262, where MySQL has no warning.

**Cause.** MySQL ends at the end of the file before it reports the truncation.

**Fix.** `ReadLine` does the same.

**Siblings.** A short last line, and a trailing field terminator.

**Test.** `TestLoadDataLocal`.

**Cost.** No format changes. Speed was not measured.
