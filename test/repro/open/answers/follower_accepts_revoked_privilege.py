"""SEC-1: a statement on any node sees every account statement that was acknowledged before it, in open sessions too.

Trigger: in a healthy cluster, REVOKE is acknowledged, and then an open session on a follower sends an admin request
(as the transload commands do), KILL or SHOW PROCESSLIST. Control: the session is on the leader.
Expected: each is denied, as a SELECT is.
Actual: 10 to 28 percent succeed. The window is the follower's lag; no fault is needed.
Cause (proven by reading): internal/server/session.go:84 (getAccess) reads the node's own copy of the accounts without a
ReadIndex, for local_statements.go:60, kill.go:56 and process.go:191.
"""
import collections
import contextlib

import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, expect, query, run_scenario


def scenario() -> None:
    cluster = Cluster()
    admin = cluster.get_leader().connect()
    node = cluster.get_leader() if IS_CONTROL else cluster.get_followers()[0]
    query(admin, f"CREATE USER operator IDENTIFIED BY '{PASSWORD}'")
    session, other = node.connect(user="operator"), node.connect()
    attempts = {
        "admin request": lambda: bool(query(session, "TRANSLOAD ADMIN status 7b7d")),
        "KILL": lambda: query(session, f"KILL QUERY {other.thread_id()}") == [],
        "SHOW PROCESSLIST": lambda: any(row[1] == "root" for row in query(session, "SHOW PROCESSLIST")),
    }
    successes = collections.Counter()
    for _ in range(500):
        for name, attempt in attempts.items():
            query(admin, "GRANT SUPER, PROCESS ON *.* TO operator")
            query(session, "SHOW GRANTS")
            assert attempt()
            query(admin, "REVOKE SUPER, PROCESS ON *.* FROM operator")
            with contextlib.suppress(pymysql.MySQLError):
                successes[name] += attempt()
    expect(not +successes, f"successes in 500 tries after an acknowledged REVOKE: {dict(successes)}")


run_scenario(scenario)
