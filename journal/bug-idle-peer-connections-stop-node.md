# Idle connections to the peer port took the descriptors of storage

Found by an independent model's reading, and then shown on a real process: with an `RLIMIT_NOFILE` of 1,024, an `INSERT` got error 1180.

The limit of 1,024 connections before the handshake ignored `RLIMIT_NOFILE`.

**Fix.** It is at most a 16th of that, as for HTTP. While such connections fill it, new peer connections wait in the listener's backlog; existing ones continue.

**Test.** `test/repro/regression/idle_peer_connections_stop_node.py`.
