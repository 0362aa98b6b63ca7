# EXECUTE after a rollback made a session unmovable

Found by an independent model's test.

The source reported the proxy's own SET of the move, which was then attributed to the client's EXECUTE, so the next cutover gave 1152. The reports are now
cleared before each command of the client instead of after it.

**Test.** `test/repro/regression/execute_after_rollback_makes_session_unmovable.py`, which fails on 443ddc7.
