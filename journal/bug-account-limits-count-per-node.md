# Account limits counted on each node

Found by an independent model's test.

An account that failed logins had locked could log in on the next node, and each node allowed its own `MAX_USER_CONNECTIONS`. The hourly limits had the same cause.

Each node now reports the use of an account with limits to the others, and a login uses the counts of all that answer; see also [failed logins](bug-nonconsecutive-failed-logins-lock-account.md). Statements are reported every 100 ms.
Counting on the leader was rejected, because each leader change would unlock accounts. Log entries were rejected, because clients without a password could write them.

**Cost.** Up to four round trips between nodes in the login of such an account, and 1 s every 6 s while a node does not answer. A node that is cut off counts alone, since logins must work without a quorum.

**Test.** `test/repro/regression/account_limits_count_per_node.py`, which fails on 443ddc7.
