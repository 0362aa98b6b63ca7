# A function on a follower leaked a session setting

Found by an independent model's test.

`SET @r = f()` ran on the follower up to its first write, with `foreign_key_checks` already off, and was then repeated on the leader. `runPlan` now checks
the placement of every query before it starts, and counts named locks too. A statement that is repeated, also after a schema change, gets its session variables restored.

**Test.** `test/repro/regression/follower_function_leaks_session_setting.py`, which fails on 443ddc7.
