"""On a node that is cut off, a revoked account continues its local reads, and gets the status (K54, K58).

Control: the node is not cut off.
"""
import contextlib

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, expect, query, run_scenario


def check_scenario() -> None:
    cluster = Cluster(with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT)", f"CREATE USER former IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT, SUPER ON *.* TO former")
    session = follower.connect(user="former")
    query(session, "SELECT * FROM d.t", "SET transload_read_consistency = 'local'")
    if not IS_CONTROL:
        cluster.isolate(follower)
    leader.query("REVOKE SELECT, SUPER ON *.* FROM former")
    accepted = []
    for statement in "SELECT * FROM d.t", "TRANSLOAD ADMIN status 7b7d":
        with contextlib.suppress(pymysql.MySQLError):
            query(session, statement)
            accepted.append(statement)
    expect(not accepted, f"accepted after the REVOKE: {accepted}")


run_scenario(check_scenario)
