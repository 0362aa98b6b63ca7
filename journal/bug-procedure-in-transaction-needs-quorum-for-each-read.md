# A procedure in a transaction needed a quorum for each read

Found by a review of the fix for stale privileges in open transactions. No release had it.

**Symptom.** For an account other than root, a `CALL` with 500 reads in a transaction took 5.8 s instead of 0.06 s, on links with 5 ms of delay.

**Cause.** Each statement of the procedure refreshed the accounts with its own read probe.

**Fix.** The statements of a stored program share the first refresh of the client's statement. That refresh covers every account statement that was acknowledged before the `CALL`.

**Siblings and limits.** Each plain read that a client sends in a transaction still needs one round trip.

**Test.** `procedure_in_transaction_needs_quorum_for_each_read.py`.
