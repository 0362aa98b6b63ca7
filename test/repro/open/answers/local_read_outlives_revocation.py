"""SEC-1: every acknowledged account change applies on all nodes, in open sessions too.

Trigger: a session with local reads is open on a follower, which is cut off before the account loses its privilege.
Control: the session uses linearizable reads.
Actual: it keeps reading the follower's copy.
Cause: see journal/bug-outdated-login-runs-statement.md.
"""
import contextlib

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, expect, query, run_scenario


def scenario() -> None:
    cluster = Cluster(with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t AS SELECT 1 AS id", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT ON d.* TO app")
    follower.query("SELECT * FROM d.t")
    reader = follower.connect(user="app")
    query(reader, "SELECT * FROM d.t", "DO 0" if IS_CONTROL else "SET transload_read_consistency = 'local'")
    cluster.isolate(follower)
    leader.query("REVOKE SELECT ON d.* FROM app")
    with contextlib.suppress(pymysql.MySQLError):
        expect(False, f"the account reads {query(reader, 'SELECT * FROM d.t')} after REVOKE")


run_scenario(scenario)
