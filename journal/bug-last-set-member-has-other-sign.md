# The 64th member of a SET had another sign

**Found by** an independent model's test (`last_set_member_has_other_sign.py`).

**Cause.** MySQL converts a SET to a number as a signed integer.

**Fix.** So do `ToDouble`, `ToDecimal` and `ToInteger`.

**Tests.** The script. **Cost.** None.
