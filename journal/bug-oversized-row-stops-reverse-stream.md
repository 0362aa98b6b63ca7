# The cluster accepted rows that the old source cannot store

Found by an independent model's test (`oversized_row_stops_reverse_stream.py`).

**Symptom.** The reverse stream stopped with 1118 or 1114.

**Cause.** No write checked the limits of the source's engines.

**Fix.** While the source follows, a write measures the InnoDB record for the source's page size, and a commit bounds the rows of a MEMORY table. ARCHIVE tables accept only inserts.

**Siblings and limits.** The test finds the same byte limit as MySQL in three row formats. COMPRESSED tables are measured as DYNAMIC ones. The MEMORY limit is a slightly low estimate.

**Test.** `test/repro/regression/oversized_row_stops_reverse_stream.py`.

**Cost.** A MEMORY table is counted once per leader, and again near its limit.
