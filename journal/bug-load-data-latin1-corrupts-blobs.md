# LOAD DATA in latin1 corrupted binary columns

Found by an independent model's test (`load_data_latin1_corrupts_blobs.py`).

**Symptom.** Each byte above 0x7F was stored in UTF-8.

**Cause.** Every field was converted to utf8mb4 first.

**Fix.** A field keeps the file's character set, and its column converts it.

**Test.** test/repro/regression/load_data_matches_mysql.py compares 600 seeded files and formats with MySQL.

**Cost.** None measured; no format changes.
