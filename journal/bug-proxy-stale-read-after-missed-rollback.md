# The proxy read the cluster after a missed rollback

Found by an independent model's test.

**Symptom.** CALL, `SELECT ... INTO` and `SET @v = (SELECT ...)` returned values that the source had replaced, and a new table gave 1146.

**Cause.** The fences stop writes, not reads. The route was checked only after a successful result set outside CALL, and a forwarded
statement does not bring its node up to date.

**Fix.** Every statement that may read is checked afterward, also when it fails, with a quorum round if it was forwarded. CALL, EXECUTE, DDL
and account statements can have effects before their end, so they confirm the route first, and then simply move.

**Siblings.** Forwarded reads of a transaction; reads on the source under a held route.

**Cost.** While the proxy is enabled after a cutover, those statements take one more quorum round.

**Test.** `test/repro/regression/proxy_stale_read_after_missed_rollback.py`, which fails on 443ddc7.
