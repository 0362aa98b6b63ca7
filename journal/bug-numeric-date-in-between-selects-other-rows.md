# A date as a number selected other rows in BETWEEN and in a row comparison (K21)

**Found by** an independent model's test (`numeric_date_in_between_selects_other_rows.py`).

**Cause.** MySQL converts a constant number to a date, but not a user variable beside it, and not an element of an ordered row comparison. It then compares a mix of dates and digits: `day BETWEEN 20240201 AND @day` finds nothing.

**Fix.** Those two forms get error 1235. Two variables, two constants, parameters and strings work as before.

**Test.** The script. **Cost.** That refusal.
