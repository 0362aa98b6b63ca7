# A local read outlasted a REVOKE (K58)

- **Found by:** An independent model's test.
- **Symptom:** A session with `local` reads kept reading after an acknowledged `REVOKE` or `DROP USER`, while its node lagged or was cut off.
- **Cause:** Such a read asks nobody, so it used the accounts that its node had applied.
- **Fix:** Before it acknowledges an account statement, the leader sends its index to the other nodes. Until a node has applied that index, the local reads of every account but `root` wait for a read index.
- **What remains:** A node that is cut off. It sees the same as if the others had died, and local reads exist to work then. A lease would end them in every loss of the quorum, so it was not built. The only other design is a `REVOKE` that is not acknowledged while a node is silent, so that one dead node would prevent it. No fix keeps both promises. `local_read_uses_applied_accounts.py` shows that a MySQL replica does the same.
- **Test:** `TestLocalReadOnALaggingFollowerWaitsForAnAcknowledgedRevoke`.
- **Cost:** One more round trip for each account statement, and 1 s every 6 s while a node is silent. On a lagging node, any account statement delays the local reads once.
- **A gap in the fix** (an independent model's test, `local_read_outlasts_revoke_after_pause.py`): for 5 s after any failed usage report, the leader skipped that node. It now skips it only while Raft does not hear from it either.
  The statements in the first seconds of a silence take 1 s each.
