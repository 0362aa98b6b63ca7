"""SEC-1: admin requests, KILL and SHOW PROCESSLIST on a follower see an acknowledged REVOKE.

Control: the session is on the leader.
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
