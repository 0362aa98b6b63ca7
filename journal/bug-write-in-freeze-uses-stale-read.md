# A write in the freeze committed what it had read before

Found by an independent model's test.

`INSERT ... SELECT` got its shared locks while the stream still wrote, and waited only for its first exclusive one. Locks of every mode now
wait for the end of the freeze, which delays locking reads by that time. See [the shared cause](bug-transaction-survives-rollback.md).

**Test.** `test/repro/regression/write_in_freeze_uses_stale_read.py`, which fails on 443ddc7.
