# A recreated account stayed blocked

Found by an independent model's test.

Counts belong to a name and a generation, and a new account started at the same generation as the dropped one. A generation is now at least the time of its statement. The hourly counts had the same mistake.

**Test.** `test/repro/regression/recreated_account_stays_blocked.py`, which fails on 443ddc7.
