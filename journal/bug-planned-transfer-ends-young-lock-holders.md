# A planned transfer ended young lock holders

Found by an independent model's test.

The drain counted only transactions, so a session that held a named or table lock for milliseconds got 1152. Such locks and temporary tables now count as
activity, with the same age limit, in transfers, removals and shutdowns.

**Test.** `test/repro/regression/planned_transfer_ends_young_lock_holders.py`, which fails on 443ddc7.
