# LOAD DATA skipped rows

Found by an independent model's test (`load_data_skips_rows.py`).

**Symptom.** `IGNORE 1 LINES` on a CRLF file with a quoted header lost data rows, up to the whole file.

**Cause.** Ignored lines and surplus fields were parsed with their enclosures. MySQL skips to the next line terminator.

**Fix.** The reader skips as MySQL does, and reads only as many fields as have a destination.

**Test.** test/repro/regression/load_data_matches_mysql.py compares 600 seeded files and formats with MySQL.

**Cost.** None measured; no format changes.
