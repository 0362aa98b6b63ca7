# LOAD DATA stored other values than MySQL

Found by an independent model's test (`load_data_values.py`).

**Symptom.** Seven differences: a quoted `\N`, missing fields, NULL for a TIMESTAMP, doubled and unclosed quotes, `SET` that reads a column, and generated columns.

**Cause.** The reader and the row builder followed the manual rather than the server.

**Fix.** Each follows MySQL 8.4. A `SET` value that reads a loaded column and also has a subquery still gets error 1054.

**Test.** test/repro/regression/load_data_matches_mysql.py compares 600 seeded files and formats with MySQL. The script, now in test/repro/regression.

**Cost.** None measured; no format changes.

**What failed.** Reusing one user variable across the random cases gave differences: MySQL reads it in the character set of its earlier value. Each case has its own variable now.
