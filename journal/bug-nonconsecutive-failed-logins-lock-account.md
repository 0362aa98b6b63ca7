# Failed logins that were not consecutive locked an account

Found by an independent model's test.

The [first fix for account limits](bug-account-limits-count-per-node.md) caused this. Each node counted the attempts that it heard of, and any could refuse, so one that had missed a successful login locked the account everywhere.

The count now has a version. A login adopts the newest copy among the nodes, updates it and sends it to them. Only a current node advances the version.

**Cost.** A second round trip. Simultaneous failures on different nodes may count as one.

**Test.** `test/repro/regression/nonconsecutive_failed_logins_lock_account.py`, which fails with the first fix.
