# A failed refresh of the accounts was ignored

- **Found by:** An independent model's test.
- **Symptom:** After an acknowledged `REVOKE`, a connection to a lagging node removed a member, streamed the binlog, read statement samples, killed root's session, or read on its transaction's snapshot.
- **Cause:** Callers dropped the result of `refreshAccounts`, and statements whose data needs no quorum never called it.
- **Fix:** `server/current_accounts.go` fails closed. Administration and a binlog request need a read index. So does a read on an existing snapshot, and a table that needs `PROCESS`. Without one, `KILL` and the process list cover only the user's own sessions. Root is exempt where it inspects a node.
- **Siblings:** `SHOW BINARY LOGS`, `SHOW GRANTS` and the account tables already took a read index. The leader confirms locking reads and writes.
- **Tests:** `revoked_account_removes_member.py`, `revoked_account_starts_binlog_stream.py`, `revoked_account_reads_digest_samples.py`, `open_transaction_reads_after_revoke.py`, `dropped_account_kills_on_cut_off_node.py`.
- **Cost:** For every account but root, each plain read of a transaction after the first takes one more round trip to a quorum, and fails without one. Follower reads already paid that. Not measured.
