# Session locks differed from MySQL's

Found by an independent model's test.

`COMMIT AND CHAIN` and a failed LOCK TABLES kept the earlier table locks, a read of an unlocked table succeeded, and `GET_LOCK(name, NULL)` took no lock. All now follow MySQL.

**Test.** `test/repro/regression/session_lock_differences.py`, which fails on 443ddc7.
