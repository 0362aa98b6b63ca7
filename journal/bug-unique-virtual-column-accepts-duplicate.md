# A unique key on DATE(timestamp) accepted a duplicate

Found by an independent model's test (`unique_virtual_column_accepts_duplicate.py`).

**Symptom.** Loaded rows had keys of another day than new rows.

**Cause.** The load reads in UTC, and writes use the session's zone.

**Fix.** The load computes such columns again in the source's global zone.

**Siblings.** Rows that a session wrote in another zone still got the global value, until the load [read the index](indexed-virtual-values.md).

**Test.** `test/repro/regression/unique_virtual_column_accepts_duplicate.py`.

**Cost.** With a global zone other than UTC, a UTC session no longer searches by that part of the index.
