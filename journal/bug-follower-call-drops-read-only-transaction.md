# A CALL on a follower ended a READ ONLY transaction too early

Found by an independent model's test of [an earlier fix](bug-follower-call-writes-in-read-only-transaction.md), which caused it.

**Cause.** The follower predicted that a procedure starts with a commit, and ended the transaction first. A failing declaration or argument made that untrue, and later writes committed.

**Fix.** The leader opens a READ ONLY transaction too, runs the procedure, and reports whether that transaction is still open. The follower keeps its snapshot exactly then.

**Test.** `test/repro/regression/follower_call_drops_read_only_transaction.py`, with `COMMIT` as well as `START TRANSACTION`, and with and without a snapshot.

**Cost.** One more round trip for such a call. A leader of 443ddc7 does not report, so the snapshot then ends.
