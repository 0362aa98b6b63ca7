# Two statements failed only on a follower

Found by an independent model's test.

`SET insert_id = DEFAULT` stored a value that the leader could not import, so each write got 1180. It now gets MySQL's error 1230. `TestDefaultsMoveBetweenNodes` checks every other variable.

A procedure that started its own transaction within a READ ONLY one got 1213. It [now runs on the leader](bug-follower-read-only-transaction-loses-savepoints.md) if that is its first step,
and otherwise gets the documented 1235.

**Test.** `test/repro/regression/follower_session_differences.py`, which fails on 443ddc7.
