# SET TRANSACTION outlived COMMIT

Found by an independent model's test.

The pending characteristics were cleared only when a transaction began, so they reached an unrelated one. Every explicit or implicit commit, ROLLBACK, and
an assignment of the session's value now clear them.

**Test.** `test/repro/regression/set_transaction_outlives_commit.py`, which fails on 443ddc7.
