# Locks on long keys exceeded the budget

Found by an independent model's test.

Locks spilled by count alone. Each 128 bytes of a row's or an index entry's key now count as one more lock, so such transactions spill earlier.

**Test.** `test/repro/regression/locks_on_long_keys_exceed_budget.py`, which fails on 443ddc7.
