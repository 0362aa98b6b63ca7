# A follower accepted a revoked privilege

Found by an independent model's test (`follower_accepts_revoked_privilege.py`).

**Symptom.** Admin requests, `KILL` and the process list worked just after the `REVOKE`.

**Cause.** They read the node's own accounts without a read index.

**Fix.** They refresh the accounts first, and so does a binlog dump. The status for root does not, so that it never waits for a quorum.

**Test.** The script, now in test/repro/regression.

**Cost.** One read index for each; up to 1 s on a node that has just lost its quorum.
