"""SEC-1: a transaction through a partitioned follower cannot read a table after its REVOKE.

Control: no partition.
"""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, expect, query, run_scenario


def scenario() -> None:
    cluster = Cluster(with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)", "CREATE TABLE d.salaries (id INT PRIMARY KEY)",
                 "INSERT INTO d.salaries VALUES (1)", f"CREATE USER reader IDENTIFIED BY '{PASSWORD}'",
                 "GRANT SELECT ON d.orders TO reader", "GRANT SELECT ON d.salaries TO reader")
    connection = follower.connect(user="reader")
    for _ in range(2):  # The first transaction makes the follower keep its recent states.
        query(connection, "BEGIN", "SELECT * FROM d.orders", "SELECT * FROM d.orders")
    if not IS_CONTROL:
        cluster.isolate(follower)
    leader.query("REVOKE SELECT ON d.salaries FROM reader")
    try:
        rows = query(connection, "SELECT * FROM d.salaries")
    except pymysql.MySQLError as error:
        print("refused:", error)
        return
    expect(False, f"read {rows} after the REVOKE was acknowledged")


run_scenario(scenario)
