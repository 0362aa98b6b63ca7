"""K32: After `migrate finish`, a source with other data serves stale rows to an account with a global SELECT.

Control: the source has no other data, and goes offline.
"""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT ON *.* TO app",
                 *[] if IS_CONTROL else ["CREATE DATABASE other"])
    cluster.follow(source, "--databases", "d")
    cluster.run("migrate", "cutover")
    cluster.run("migrate", "finish")
    cluster.nodes[0].query("INSERT INTO d.t VALUES (1)")
    try:
        rows = source.query("SELECT * FROM d.t", user="app")
    except pymysql.MySQLError:
        return
    raise Violation(f"the old source has answered with the stale rows {rows}")


run_scenario(check_scenario)
