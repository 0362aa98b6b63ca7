# A login with a replaced password ran a statement when a partition ended

Found by reading, by a model that checked the security manual against the code.

A node without a quorum accepts logins against its own copy of the accounts. Only `local` reads [waited for the second check](bug-dropped-account-logs-in-without-quorum.md). Any other statement, and a binlog request, skipped it and then waited for a quorum itself, so it ran if the quorum returned meanwhile. A dropped account could also read the process list.

**Fix.** Except for root, such a session can only use variables, run `KILL` and send administrative requests. Everything else waits for a quorum first, and then repeats the check.

**What remains.** Root, administrative requests and the `local` reads of open sessions use the node's copy, since they are promised to work without a quorum, and a node that is cut off cannot learn of the change. `test/repro/open/answers/local_read_outlives_revocation.py` shows the last.

**Cost.** A new connection to a node that is far behind gets 1290 for writes too.

**Test.** `test/repro/regression/dropped_account_logs_in_without_quorum.py`.
