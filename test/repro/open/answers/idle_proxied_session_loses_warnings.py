"""After a cutover, a proxied session reads the warning count of its previous statement, or gets error 1152.

Trigger: the session stays idle until the proxy has exported its state, which replaces the warnings on the source.
"""
import time

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    connection = cluster.nodes[0].connect(user="app", database="d")
    query(connection, "SELECT 1 / 0")
    if not IS_CONTROL:
        cluster.run("migrate", "cutover")
    time.sleep(3)
    try:
        rows = query(connection, "SELECT @@warning_count")
    except pymysql.OperationalError as error:
        if error.args[0] != 1152:
            raise
    else:
        expect(rows == [(1,)], f"warning count: expected 1, actual {rows[0][0]}")


run_scenario(scenario)
