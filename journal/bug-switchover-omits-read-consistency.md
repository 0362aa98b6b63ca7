# A switchover omits settings and the password history

This also covers `switchover_keeps_require_secure_transport` and `switchover_erases_password_history`.

**Found by** an independent model's test.

**Symptom.** The new primary served stale reads, rejected plain logins, or accepted a password that the history forbade.

**Cause.** The cutover used the rules for MySQL: it has no `transload_read_consistency`, and its defaults of `require_secure_transport` and `long_query_time` must not override the cluster's.
The accounts were replaced with a copy that read the history only from MySQL 8.

**Fix.** A cutover from a cluster copies those three variables as they are. The load does not, so a standby keeps its own values until then. A cluster now shows `mysql.password_history`, which the copy reads.

**Limit.** A primary of an earlier release lacks that table, so upgrade it before a switchover. **Cost.** None. **Tests.** The three scripts.
