# The source closed the connections that were kept for a rollback

**Found by** an independent model's test (`rollback_ends_proxied_connections_after_wait_timeout.py`).

**Showed.** A rollback later than `wait_timeout` ended busy proxied connections, because the new login needed the password.

**Cause.** Nothing used the kept connection.

**Fix.** It gets the largest `wait_timeout`, and the move back restores the client's. The proxy does not wait for that response. Periodic pings were rejected: under the session's mutex, a stalled source would delay clients of the cluster.

**Test.** The script, which now also checks the restored value. **Cost.** One packet per move or login.
