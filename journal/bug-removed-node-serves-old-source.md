# A removed node served the old source

Found by an independent model's test.

The leader looked for undrained sessions only if a current member did not answer. It now always does once the proxy has been used, which adds
one query to the freeze. See [the shared cause](bug-proxy-stale-read-after-missed-rollback.md).

**Test.** `test/repro/regression/removed_node_serves_old_source.py`, which fails on 443ddc7.
