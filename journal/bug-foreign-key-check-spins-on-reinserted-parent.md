# A foreign key check spun on a reinserted parent

Found by an independent model's test.

The [lock of referenced keys](bug-lock-wait-differences.md) caused this: the scan took it for the row's lock, so at an uncommitted insert with the same primary key
it repeated its step without waiting. It now exchanges that lock for the row's.

**Test.** `test/repro/regression/foreign_key_check_spins_on_reinserted_parent.py`, which failed before this fix.
