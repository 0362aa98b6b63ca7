# The stream wrote under a shared lock

Found by an independent model's test.

A SERIALIZABLE transaction read a row before the cutover and wrote it back afterward, which lost the source's increment. That now gets 1213.
See [the shared cause](bug-transaction-survives-rollback.md).

A sibling needs no cutover: two `FOR SHARE` reads of a following database could differ. Such reads now share one view, taken at the first,
as if the lock had stopped the stream, which is what happens on a MySQL replica. Refusing them would have broken SERIALIZABLE readers.

**Test.** `test/repro/regression/shared_lock_ignored_by_stream.py`, which fails on 443ddc7.
