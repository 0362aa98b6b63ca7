"""K64: A node that is cut off accepts the login of an account that has reached its MAX_CONNECTIONS_PER_HOUR on another node.

Control: the node is not cut off.
"""
# Depends on timing.
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, Violation, run_scenario


def check_scenario() -> None:
    cluster = Cluster(with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query(f"CREATE USER app IDENTIFIED BY '{PASSWORD}' WITH MAX_CONNECTIONS_PER_HOUR 1")
    follower.query("SHOW DATABASES")
    if not IS_CONTROL:
        cluster.isolate(follower)
    leader.query("SELECT 1", user="app")
    try:
        follower.connect(user="app")
    except pymysql.OperationalError:
        return
    raise Violation("the node accepts a second login within the hour")


run_scenario(check_scenario)
