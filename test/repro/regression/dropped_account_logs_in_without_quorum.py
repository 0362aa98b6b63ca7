"""SEC-1: a dropped account cannot read tables through a new connection to a partitioned follower.

Control: no partition.
"""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, expect, run_scenario


def scenario() -> None:
    cluster = Cluster(with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)",
                 f"CREATE USER former IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT ON d.* TO former")
    follower.query("SELECT * FROM d.t")
    if not IS_CONTROL:
        cluster.isolate(follower)
    leader.query("DROP USER former")
    try:
        rows = follower.query("SET transload_read_consistency = 'local'", "SELECT * FROM d.t", user="former")
    except pymysql.MySQLError as error:
        print("refused:", error)
        return
    expect(False, f"a dropped account logged in and read {rows}")


run_scenario(scenario)
