# Statements after KILL ran on the cluster

Found by an independent model's test.

A request that began with KILL went to the cluster whole, so its COMMIT got OK from the wrong session. The KILL is now split off, its OK has the flags of the
session's side, and the rest is routed as a command. A request with further statements after `TRANSLOAD` no longer counts as administrative either.

**Test.** `test/repro/regression/proxy_runs_statements_after_kill_on_cluster.py`, which fails on 443ddc7.
