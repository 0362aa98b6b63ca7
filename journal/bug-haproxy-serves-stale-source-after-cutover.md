# The shipped HAProxy rules used the old source, and kept a cut-off node

**Found by** an independent model's tests (`haproxy_serves_stale_source_after_cutover.py`, `haproxy_keeps_cut_off_node_for_40_seconds.py`).

**Showed.** Without a quorum after the cutover, clients read stale rows from the source. A cut-off node got new connections for 42 s.

**Cause.** The source was the backup for any failed check. Each of the 20 checks that mark a node down waited 2 s for a leader.

**Fix.** HAProxy keeps the last answer of a node with a quorum, and uses the source only if that says so. Requiring a current answer was rejected: an outage of the cluster before the cutover would stop the application.
After one timeout, a node without a leader fails its health checks at once.

**Tests.** `TestHAProxyMovesTrafficAtCutover` and `TestOnlyTheFirstHealthCheckWithoutALeaderWaits` replace the scripts, which pass too.

**Cost.** HAProxy 2.2 or later. A newly started HAProxy uses the source only once a node has answered.
