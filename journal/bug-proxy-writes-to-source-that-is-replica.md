# The proxy and two remedies treated a replica as a primary

**Found by** an independent model's tests (`proxy_writes_to_source_that_is_replica.py`, `purge_remedy_moves_proxied_writes_to_replica.py`, `cutover_remedy_discards_writes_of_primary.py`).

**Showed.** Proxied writes ran on a replica, and its primary never got them. The cutover's advice, `RESET REPLICA ALL`, deleted received transactions.

**Cause.** Only the cutover looked at the source's channels, and only as a gap in the fence.

**Fix.** `proxy --enable`, and `resume --source` under the proxy, refuse a server with a channel, also a stopped one. Each refusal names the primary, the safe order of steps, and the unapplied GTIDs.

**Siblings.** `--external-fence` accepted a stopped channel with unapplied transactions. The preflight advised `STOP REPLICA`, which was not enough. Concurrent `resume` and `proxy --enable` could skip each other's check.

**Tests.** The scripts. That of the cutover now follows the remedy to the end. **Cost.** A source in circular replication cannot use the proxy; it could never cut over.
