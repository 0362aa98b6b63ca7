# A reset on a follower returned before its locks were released

Found by an independent model's test.

The follower only closed the link, so the same connection could find its own lock taken. If the session on the leader holds anything, the follower now sends an empty request
and waits until the leader closes the link. A leader of 443ddc7 cannot decode that request, and also ends the session before it closes. `COM_CHANGE_USER` shares the path.

**Cost.** One round trip for such a reset.

**Test.** `test/repro/regression/follower_reset_answers_before_unlock.py`, which fails on 443ddc7.
