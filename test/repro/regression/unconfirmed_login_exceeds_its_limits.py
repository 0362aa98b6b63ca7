"""A login on a cut-off node gets past a lockout and a connection limit, and a replaced root password inspects other sessions (K54, K64).

Control: the node is not cut off.
"""
import contextlib

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, expect, query, run_scenario, wait_until


def check_scenario() -> None:
    cluster = Cluster(with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query(f"CREATE USER locked IDENTIFIED BY '{PASSWORD}' FAILED_LOGIN_ATTEMPTS 1 PASSWORD_LOCK_TIME 1",
                 f"CREATE USER limited IDENTIFIED BY '{PASSWORD}' WITH MAX_USER_CONNECTIONS 1", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'")
    application = follower.connect(user="app")
    query(application, "SHOW DATABASES")
    if not IS_CONTROL:
        cluster.isolate(follower)
    with contextlib.suppress(pymysql.OperationalError):
        leader.connect(user="locked", password="wrong")
    first_connection = leader.connect(user="limited")
    leader.query("ALTER USER root IDENTIFIED BY 'another-password'")
    sessions = {}
    for user in "locked", "limited", "root":
        with contextlib.suppress(pymysql.OperationalError):
            sessions[user] = follower.connect(user=user)
    violations = []
    if root := sessions.pop("root", None):
        def sees_application() -> bool:
            return any(row[1] == "app" for row in query(root, "SHOW PROCESSLIST"))

        if sees_application():
            violations.append("the replaced password lists another user's session")
        (follower.data_directory / "access-token").write_text("token")
        query(root, "SET @transload_access_token = 'token'")
        expect(sees_application(), "the access token does not show the other sessions")
    cluster.heal()
    wait_until(lambda: follower.query("SHOW DATABASES", user="app"), "the end of the partition")
    for user, session in sessions.items():
        with contextlib.suppress(pymysql.OperationalError):
            query(session, "SHOW DATABASES")
            violations.append(f"the session of {user} continues")
    first_connection.ping(reconnect=False)
    expect(not violations, "; ".join(violations))


run_scenario(check_scenario)
