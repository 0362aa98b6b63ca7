"""K52: A follower that has not applied `migrate start` parses a read with lower_case_table_names=0, although the source and the leader have 1.

Control: the follower is not cut off.
"""
# Depends on timing.
import threading

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Violation, query, run_scenario, wait_until

QUERY = "SELECT id FROM d.Orders"


def check_scenario() -> None:
    source, cluster = MySQL(["lower_case_table_names=1"]), Cluster(with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)")
    session = follower.connect()
    query(session, "SHOW DATABASES")
    if not IS_CONTROL:
        cluster.isolate(follower)
    cluster.addresses = leader.address
    cluster.follow(source)
    leader.query(QUERY)
    if IS_CONTROL:
        wait_until(lambda: follower.query("SHOW TABLES FROM d"), "the follower")
    threading.Timer(0.3, cluster.heal).start()
    try:
        query(session, QUERY)
    except pymysql.MySQLError as error:
        if error.args[0] != 1146:
            raise
        raise Violation(f"the leader answers {QUERY}, and the follower then gives {error}") from error


run_scenario(check_scenario)
