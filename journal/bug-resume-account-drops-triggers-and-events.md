# A weaker account dropped triggers and events

Found by a tester, on real processes.

MySQL hides them from it, and the cluster took the visible ones for all. `resume --source`, each recopy and the cutover now repeat the privilege check.

**Test.** `test/repro/regression/resume_account_drops_triggers_and_events.py`.
