"""SEC-1: a login on any node sees every acknowledged account change. docs/security.md excepts a node
without a quorum, "so that `transload status` still works".

Trigger: a follower is partitioned, and DROP USER is acknowledged. The dropped account opens a new
connection to that follower and selects local reads. Control: no partition.
Expected: no rows, since the exception exists only for the status.
Actual: it reads the tables for as long as the partition lasts.
Cause (a lead): internal/server/login.go:118 accepts the node's own copy of the accounts, and a local read
does not require that the login was confirmed since (line 270).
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
