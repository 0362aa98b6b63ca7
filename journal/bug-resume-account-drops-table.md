# A recopy dropped a table that its account could not see

Found by a tester, on real processes.

It took the hidden table for a dropped one. The privileges are now checked before the definitions are read, and the table is blocked instead. [The same cause](bug-resume-account-drops-triggers-and-events.md) dropped triggers.

**Test.** `TestRecopyDoesNotDropATableThatTheAccountCannotSee`.
