# A CALL lost its session's locks without 1152

Found by an independent model's test.

`Session.Err` reported the loss once, as 1213, and the session went on: a DELETE of its temporary table emptied the permanent one. The loss is now
permanent in `txn.Session`, no handler catches it, and the server closes the connection with 1152, or 1180 after a commit. `RELEASE_LOCK` also checks for it. See [the shared cause](bug-call-reports-not-executed-after-commit.md).

**Test.** `test/repro/regression/call_loses_locks_without_1152.py`, which fails on 443ddc7.
