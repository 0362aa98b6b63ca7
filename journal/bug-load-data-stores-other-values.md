# LOAD DATA accepted a UTF-16 file

Found by an independent model's test (`load_data_stores_other_values.py`).

**Symptom.** It stored one corrupt row, and `SET s = DEFAULT` was ignored.

**Cause.** Nothing checked the encoding, and the assignment was dropped.

**Fix.** A byte that begins no UTF-8 character gives error 1300 with the row and the remedy, except in a binary column.

**Test.** The script, now in test/repro/regression.

**Cost.** None measured; no format changes.
