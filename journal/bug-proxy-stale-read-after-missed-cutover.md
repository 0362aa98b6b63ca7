# The proxy read the source after a missed cutover

Found by an independent model's test.

The leader spares the sessions of a node that answered its drain, and an old transaction there continued under the held route for as long as a partition
lasted. Each command on the source under a held route now confirms that route, and the transaction ends with 1152 if it cannot. See [the shared cause](bug-proxy-stale-read-after-missed-rollback.md).

**Test.** `test/repro/regression/proxy_stale_read_after_missed_cutover.py`, which fails on 443ddc7.
