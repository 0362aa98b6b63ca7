# An invalid date in a key stopped the load

Found by an independent model's test.

The source refused it as the bound of a range. The readers now have ALLOW_INVALID_DATES.

**Test.** `test/repro/regression/load_stops_at_invalid_date_in_key.py`.
