# A negative zero in DOUBLE ZEROFILL stops the load

**Found by** an independent model's test.

**Symptom and cause.** MySQL prints the value as `00000000000000000000-0`, which is no number.

**Fix.** Such a column is selected with the cast to DOUBLE that FLOAT already had. FLOAT ZEROFILL and DOUBLE(M,D) ZEROFILL were therefore unaffected. It costs nothing.

**Test.** `load_stops_at_zerofill_negative_zero.py`.
