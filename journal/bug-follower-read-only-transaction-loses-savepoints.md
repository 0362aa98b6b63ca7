# A READ ONLY transaction on a follower lost its savepoints

Found by an independent model's test.

Its first lock replaced it with a new transaction on the leader. The savepoints are now set there too.

The follower also recognized an implicit commit by the first keyword, so prepared DDL got 1290. `StartsWithCommit` now resolves `EXECUTE`, and looks at the first statement of a procedure.
Running such a procedure in the second, remote transaction was rejected: if it left its own transaction open, the client's `COMMIT` would end only the local one.

**Test.** `test/repro/regression/follower_read_only_transaction_loses_savepoints.py`, which fails on 443ddc7.
