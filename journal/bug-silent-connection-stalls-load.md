# A silent connection stalled the load

**Found by** an independent model's test (`silent_connection_stalls_load.py`).

**Showed.** The path to the source dropped its established connections without a reset. The load, or the comparison before a cutover, made no progress although new connections worked.

**Cause.** The source's connections had only TCP keepalive, which does not apply while a sent query is unacknowledged. The kernel retransmits for about 15 minutes.

**Fix.** Every connection that the migration opens to the source has a `TCP_USER_TIMEOUT` of 15 s, the time that keepalive takes. The error is transient, so the work resumes on a new connection.

**Siblings.** Peer connections had the option already. Proxied sessions keep the kernel's default, as a direct client has it: the option also ends a connection whose peer reads nothing, as a source does in `LOAD DATA LOCAL` behind a lock.
The operator's commands keep it too.

**Test.** The script. **Cost.** A source that is suspended for 15 s with a full receive buffer is reconnected. Other systems than Linux keep their default.
