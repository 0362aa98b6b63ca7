# A switchover broke the routines of accounts from before an upgrade

**Found by** an independent model's test of the fix of K66.

**Showed.** A definer had `CREATE ROUTINE` and no `EXECUTE`, which suffices for an account of release 96ea947. Its procedure worked on the upgraded primary, and got error 1370 after `standby switchover`.

**Cause.** A standby creates each account from `SHOW CREATE USER`, so all counted as new.

**Fix.** A cluster lists the earlier accounts in `information_schema.TRANSLOAD_IMPLICIT_EXECUTE`, and each copy of the accounts reads that, also the one at a switchover. On a primary without that table, all accounts count as earlier ones.

**Limit.** An account that 96ea947 creates during a standby's stream, or after the backup of a replay, counts as new until the next copy. It then needs `EXECUTE`, as on MySQL.

**Test.** `switchover_breaks_routines_of_earlier_accounts.py`. **Cost.** One query for each copy of a cluster's accounts.
