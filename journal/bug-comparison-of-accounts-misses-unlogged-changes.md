# The comparison of accounts missed two kinds of unlogged change (K57)

**Found by** an independent model's tests. After `sql_log_bin = 0` on the source, these kept their access on the cluster, also after `promote`:
a discarded secondary password, an expired one, a removed default role, and a logged `GRANT` or `CREATE USER` that was undone before the next comparison.

**Cause.** The digest of an account had only its password, lock and grants. And a source whose digest equalled that of the last read counted as unchanged, although the stream had changed the copy in between.

**Fix.** The comparison includes the secondary password, expiry, policies, limits and default roles. The stream invalidates the digest of each account that it changes, in the same commit.
The comparison after a crash of the old source keeps the narrower test, because a false difference there would refuse a rollback.

**Tests.** `TestUnloggedChangeOfALoginRuleMarksAccountsStale`, `TestAccountChangeAfterTheReadIsNotUnlogged`; the tester's two scripts, which take a minute each, pass too.

**Cost.** The first comparison after an upgrade replaces a copied account that a client has changed on the following cluster.
