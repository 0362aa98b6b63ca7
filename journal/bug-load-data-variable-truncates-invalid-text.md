# Load data variable truncates invalid text

Found by an independent model's test (`load_data_variable_truncates_invalid_text.py`).

**Symptom.** Trigger: a Windows-1252 file is read as UTF-8 and its field goes through a user variable; or a file with an emoji is read with CHARACTER SET utf8. Result: success; the name is cut at the first invalid byte, and the emoji becomes four question marks.

**Cause.** buildRow (engine/load_rows.go) calls checkEncoding only for columns, and that check ignores the limit of utf8mb3.

**Fix.** The encoding check covers both.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
