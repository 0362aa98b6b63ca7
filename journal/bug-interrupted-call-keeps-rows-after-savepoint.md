# An interrupted CALL kept rows after a savepoint

Found by an independent model's test.

[The undo of a CALL](bug-call-reports-not-executed-after-commit.md) used a position that the procedure's ROLLBACK TO had already passed. The transaction now lowers that position
with each rollback, and the undo lowers later savepoints.

**Test.** `test/repro/regression/interrupted_call_keeps_rows_after_savepoint.py`, which fails on 443ddc7.
