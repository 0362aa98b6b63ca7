# Proxied connections stayed on a former primary

**Found by** an independent model's test (`rollback_sends_proxied_write_to_former_primary.py`).

**Showed.** After a failover behind the source's address, a proxied connection kept its socket. Its writes, also those after a rollback, reached only the former primary.

**Cause.** The proxy compared addresses.

**Fix.** Each connection records its `server_uuid`, and ends when the address has led to another one since. A node learns that from the route, from each login and from each inspection.
The route alone is not enough: a paused, aborted or finished migration does not connect, and refusing logins that differ from it would be an outage. A cutover and a rollback identify the server of their own session too.

**Siblings.** The inspection looked up a connection ID on the new server, and `KILL QUERY` could hit a stranger's statement there. Both compare the UUID now.

**Limit.** Until the next login or inspection, at most about two seconds, an old connection still reaches the former primary, as a direct client's would.

**Tests.** The script, `proxy_stays_on_former_primary_after_failover.py` and `TestOnlyTheLatestServerAtTheSourceAddressIsCurrent`. **Cost.** One query at the start of each attempt.
