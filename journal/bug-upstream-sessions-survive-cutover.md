# Sessions on the built-in upstream survived the cutover

Found by an independent model's test.

The upstream showed no connection attributes, so all sessions of the migration's account counted as the migration's. It now keeps the proxy's attribute, and
lists such sessions for `TRANSLOAD PROXIED SESSIONS`. An upstream of an earlier release keeps the bug until it is upgraded.

**Test.** `test/repro/regression/upstream_sessions_survive_cutover.py`, which fails on 443ddc7.
