# Idle HTTP connections took all descriptors

Found by an independent model's test.

The HTTP port had no limit and no idle timeout. It now serves one request for each connection, on at most 256, with read and write timeouts. A limit with keep-alive was rejected, because idle connections would lock out the health checks.

**Test.** `test/repro/regression/idle_http_connections_stop_node.py`.
