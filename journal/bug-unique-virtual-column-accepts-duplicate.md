# A unique key on DATE(timestamp) accepted a duplicate

Found by an independent model's test (`unique_virtual_column_accepts_duplicate.py`).

**Symptom.** Loaded rows had keys of another day than new rows.

**Cause.** The load reads in UTC, and writes use the session's zone.

**Fix.** The load computes such columns again in the source's global zone.

**Siblings and limits.** Rows that a session wrote on the source in another zone than the global one still get the global value: SQL cannot read their index entries.

**Test.** `test/repro/regression/unique_virtual_column_accepts_duplicate.py`.

**Cost.** With a global zone other than UTC, a UTC session no longer searches by that part of the index.
