# A rounded invalid date stops the old source (open)

Found by an independent model's test (`test/repro/open/progress/rounded_invalid_date_stops_old_source.py`).

**Symptom.** Under `ALLOW_INVALID_DATES`, a generated column rounds `2020-02-31 23:59:59.7` to March here, and to zero in MySQL. Deleting the keyless row stops the reverse stream, and the rollback is refused.

**Likely cause.** The cluster's rounding normalizes the date, where MySQL's fails. No fix was tried.
