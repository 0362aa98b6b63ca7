# A dropped account read tables on a partitioned node

Found by an independent model's test (`dropped_account_logs_in_without_quorum.py`).

**Symptom.** It logged in and selected local reads.

**Cause.** A login against stale accounts could do whatever needs no quorum.

**Fix.** Until the login is confirmed, accounts other than root get 1290 for local reads.

**Test.** The script, now in test/repro/regression.

**Cost.** Without a quorum, only connections that were open before, and root, can read locally.
