# The stream wrote under a shared lock

Found by an independent model's test.

A SERIALIZABLE transaction read a row before the cutover and wrote it back afterward, which lost the source's increment. That now gets 1213.
See [the shared cause](bug-transaction-survives-rollback.md).

A sibling needs no cutover: two `FOR SHARE` reads of a following database could differ. Those locks are now optimistic: each statement
compares the ranges that its transaction has read with a current view, and gets 1213 if they differ. That costs a repeated read of them while the source writes.
Refusing such locks would have broken SERIALIZABLE readers, and [one fixed view](bug-shared-read-goes-back-while-following.md) gave stale reads.

**Test.** `test/repro/regression/shared_lock_ignored_by_stream.py`, which fails on 443ddc7.
