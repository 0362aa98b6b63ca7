# Idle connections kept peers and health checks out

Found by a review of the limits on unauthenticated connections.

**Symptom.** Connections without credentials held every slot of the peer port for 5 s, and of the HTTP port for 10 s.

**Cause.** New connections waited for a slot.

**Fix.** At the limit, the oldest connection is closed once it is 500 ms old.

**Siblings and limits.** A client that opens connections faster than the limit in each 500 ms still delays others.

**Test.** `TestConnectionLimitEvictsOnlyTheOldestIdleConnection`.

**Cost.** At the limit, a slow handshake or a profile can be cut short.
