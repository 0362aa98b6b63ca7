# TEXT(0) was TEXT instead of TINYTEXT

**Found by** an independent model's test (`text_of_length_zero_stops_stream.py`).

**Cause.** A length of 0 was taken for none, as only MySQL 5.7 does.

**Fix.** It selects the smallest type, except in a statement from MySQL 5.7.

**Tests.** The script. **Cost.** None.
