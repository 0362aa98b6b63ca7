# An account that the source revoked without a binlog event kept its access (K57)

- **Found by:** An independent model's review; the rest of [an earlier bug](bug-edited-account-keeps-access-after-promote.md).
- **Symptom:** After `DROP USER` with `sql_log_bin = 0`, or a direct edit that `FLUSH LOCAL PRIVILEGES` or a restart put into effect, the account worked on the cluster until the cutover, and for good after `promote`.
- **Cause:** Only a binlog event or a cutover made the leader read the accounts again.
- **Fix:** While it follows, the leader reads them every 10 s, and waits until the stream has passed that read. If an account then differs both from its copy and from the previous read, it marks the accounts as stale, and the existing repair copies them.
  The second condition keeps a change that an operator made on the cluster from being reverted every 10 s.
- **What failed:** A login of its own locked the migration's account after a change of its password (`identity_probes_lock_source_account.py`). It now takes over the connection of the address check, so an account with `MAX_CONNECTIONS_PER_HOUR` compares only every 5 minutes.
- **What remains:** A change in the last interval before the source is lost.
- **Test:** `unlogged_revoke_keeps_access.py`.
- **Cost:** One read of the accounts every 10 s. The interval grows so that the reads take at most 1% of the time.
- **A regression** (an independent model's test, `leader_change_undoes_account_statement.py`): a new leader had no previous read, so it undid an operator's `REVOKE` or `ACCOUNT LOCK`.
  Each copy, and each read that differs, now stores a digest of every account in `migration/account_digests`. Only the first read after an upgrade lacks them.
- **Another regression** (an independent model's test): a logged statement that followed the read looked like an unlogged change, and `promote` was refused. An account whose copy changed during the read is now left to the next one.
  An account that changes and changes back within one read can still cause a needless copy. Test: `TestAccountChangeAfterTheReadIsNotUnlogged`.
