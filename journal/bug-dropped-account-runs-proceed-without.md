# A dropped account ran `member proceed-without`

- **Found by:** An independent model's test.
- **Symptom:** After a power loss, an account whose `DROP USER` was acknowledged but not applied made the remaining voters elect a leader.
- **Cause:** Without a leader, each node checked only its applied accounts.
- **Fix:** Each voter also checks the login against the newest accounts in its unapplied log. Every majority has a log with each acknowledged change, so that voter refuses. Requiring the peer secret was rejected: by default it is root's first password, and it would change the documented command.
- **Siblings:** `init` acts only on empty nodes. The other operations without a quorum change nothing.
- **Tests:** `dropped_account_runs_proceed_without.py`.
- **Cost:** An account that changed just before the power loss may be refused by some voters with either password. Another account, or `--trust-disk`, then works.
