"""For 5 s after a follower was silent once, the leader announces no account statement to it, although it is reachable again.

The follower is paused for 1 s during an unrelated CREATE USER. Then it is connected, with 50 ms of latency, and serves a
local read after an acknowledged REVOKE.

docs/reference/guarantees.md, Limits, Accounts; docs/reference/security.md. Control: no pause.
"""
import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario, wait_until


def check_scenario() -> None:
    cluster = Cluster(3, with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE USER app IDENTIFIED BY 'secret'", "GRANT SELECT ON d.* TO app",
                 "INSERT INTO d.t VALUES (1)")
    session, administrator = follower.connect(user="app", password="secret"), leader.connect()
    query(session, "SELECT id FROM d.t", "SET transload_read_consistency = 'local'")
    if not IS_CONTROL:
        follower.pause()
    query(administrator, "CREATE USER other")
    follower.resume()
    for pair, link in cluster.links.items():
        if cluster.nodes.index(follower) in pair:
            link.delay_seconds = 0.05
    wait_until(lambda: all(member["reachable"] for member in cluster.get_status()["nodes"]), "the follower's report")
    follower.query("SELECT id FROM d.t")  # A linearizable read: the follower is connected and current.
    query(administrator, "REVOKE SELECT ON d.* FROM app")
    try:
        expect(False, f"a local read after the REVOKE returned {query(session, 'SELECT id FROM d.t')}")
    except pymysql.MySQLError as error:
        assert error.args[0] == 1142, error


run_scenario(check_scenario)
