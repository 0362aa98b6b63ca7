"""K64: A node that is cut off accepts the login of an account that a failed login on another node has locked.

Control: the node is not cut off.
"""
# Depends on timing.
import contextlib

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, Violation, run_scenario


def check_scenario() -> None:
    cluster = Cluster(with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query(f"CREATE USER app IDENTIFIED BY '{PASSWORD}' FAILED_LOGIN_ATTEMPTS 1 PASSWORD_LOCK_TIME 1")
    follower.query("SHOW DATABASES")
    if not IS_CONTROL:
        cluster.isolate(follower)
    with contextlib.suppress(pymysql.OperationalError):
        leader.connect(user="app", password="wrong")
    try:
        follower.connect(user="app")
    except pymysql.OperationalError:
        return
    raise Violation("the node accepts the login of the locked account")


run_scenario(check_scenario)
