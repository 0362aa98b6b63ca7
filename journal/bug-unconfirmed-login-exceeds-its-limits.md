# An unconfirmed login got past its limits (K54, K64)

- **Found by:** An independent model's review.
- **Symptom:** A login on a cut-off node ignored a lockout and `MAX_USER_CONNECTIONS`, and kept its session afterward. Root's replaced password listed the statements of other users, and could kill them. `MAX_UPDATES_PER_HOUR` counted fewer statements than MySQL.
- **Cause:** The second check of a login read only the account, not the other nodes' counts. Root was exempt even if its login was unconfirmed.
- **Fix:** The second check asks the other nodes for both counts. An unconfirmed root needs the access token for the sessions of other users. `SET PASSWORD`, `SET DEFAULT ROLE`, `OPTIMIZE TABLE` and `EXPLAIN` of a write count as updates; 30 kinds of statement were compared with MySQL 8.4.
- **What remains:** A cut-off node allows `FAILED_LOGIN_ATTEMPTS` guesses of its own, and counts the hourly limits alone. A revoked administrator still gets its status. The node cannot tell that account from a valid one, and the status must work without a quorum.
- **Tests:** `unconfirmed_login_exceeds_its_limits.py`, `testHourlyUpdateKinds`.
- **Cost:** `KILL` of another user's session, through a new connection to a node without a quorum, needs access to its machine.
