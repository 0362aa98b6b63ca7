# A slowly closing session of the migration was listed as an application

**Found by** `TestClosingSessionOfTheMigrationIsNoDirectClient`, once, on a host with a load of 90 on 32 cores.

**Cause.** Inferred from the test, whose only other sessions are the migration's. MySQL clears a closing session's attributes before it removes the session.
The [earlier fix](bugs-proxy.md#closing-session-counts-as-direct-client) required two consecutive lists, and a thread that does not get a core is in both.

**Fix.** For 10 s, a process also omits the connection IDs that it has closed. The test is unchanged.

**Cost.** None.
