# EXECUTE of a CALL omitted the final status

Found by an independent model's test.

The server recognized `CALL` by the first keyword, so `EXECUTE` ended with the last result set. It now asks the engine, which resolves the prepared statement.
[READ ONLY transactions](bug-follower-read-only-transaction-loses-savepoints.md) had the same mistake.

**Test.** `test/repro/regression/execute_of_call_omits_final_status.py`, which fails on 443ddc7.
