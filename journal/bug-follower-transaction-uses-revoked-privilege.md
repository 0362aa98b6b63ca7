# A transaction through a follower used a revoked privilege

Found by an independent model's test (`follower_transaction_uses_revoked_privilege.py`).

**Symptom.** A partitioned follower served a new table after the `REVOKE`.

**Cause.** Reads of a shared snapshot ran on the follower's accounts with no check that they were current.

**Fix.** Each such read first takes a read index, and is forwarded if that fails. Local reads do not.

**Test.** The script, now in test/repro/regression.

**Cost.** One read index for each read in a transaction through a follower, as an autocommit read has.
