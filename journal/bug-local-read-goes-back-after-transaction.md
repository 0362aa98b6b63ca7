# A local read went back after a transaction

Found by an independent model's test.

A session with local reads ran its transaction on the leader, and its next read on a follower that had not applied that state.

After the leader has returned rows or variables to such a session, the follower now runs a read index, outside any transaction and before it answers. If that takes over 100 ms, the session's
next local statement does it. Waiting only at the next read was rejected: a partition in between would refuse a read that needs no quorum. The leader's index in
the response would not work with a leader of 443ddc7.

**Cost.** One round trip for each such transaction or `CALL`. A session whose node loses its quorum in that moment gets 1290 until it returns.

**Test.** `test/repro/regression/local_read_goes_back_after_transaction.py`, which fails on 443ddc7.
