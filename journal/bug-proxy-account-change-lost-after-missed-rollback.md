# An account change was lost after a missed rollback

Found by an independent model's test.

The gate admits transactions without a database, so REVOKE committed on the following cluster only. The statement now confirms its route first, and
the leader refuses the account statements of proxied accounts with 1290 while it follows. See [the shared cause](bug-proxy-stale-read-after-missed-rollback.md).

**Test.** `test/repro/regression/proxy_account_change_lost_after_missed_rollback.py`, which fails on 443ddc7.
