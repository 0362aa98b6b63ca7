# A login with a replaced password ran a statement when a partition ended

Found by reading, by a model that checked the security manual against the code.

A node without a quorum accepts logins against its own copy of the accounts. Only `local` reads [waited for the second check](bug-dropped-account-logs-in-without-quorum.md). Any other statement, and a binlog request, skipped it and then waited for a quorum itself, so it ran if the quorum returned meanwhile. A dropped account could also read the process list.

**Fix.** Except for root, such a session can only use variables, run `KILL` and send administrative requests. Everything else waits for a quorum first, and then repeats the check.

**Root and administrative requests.** They were exempt at first, so root's replaced password committed a write when a partition ended. Removing root's exemption entirely would have left no way to read a node without a quorum. Root now keeps its `local` reads and the node's own reports, and every account the operations of `admin.OperationsWithoutQuorum`. The text of a read does not show a writing function, so the login is also confirmed where a session first reaches the leader. Test: `replaced_root_password_changes_nothing.py`.

**Local reads.** They use the node's copy of the accounts, since a node that is cut off cannot learn of a change. `local_read_uses_applied_accounts.py` runs the same steps on a partitioned MySQL 8.4 replica, with the same results.

**Cost.** A new connection to a node that is far behind gets 1290 for writes too.

**Test.** `test/repro/regression/dropped_account_logs_in_without_quorum.py`.
