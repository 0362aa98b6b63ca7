"""After a cutover, a proxied session reads the warnings of its previous statement, or gets error 1152. Without warnings it gets no error.

Trigger: the session stays idle until the proxy has exported its state, which replaces the warnings on the source.
"""
import time

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario

READS = ["SELECT @@warning_count", "SHOW COUNT(*) WARNINGS", "SELECT @@session.warning_count FROM t"]
CASES = [(statement, read, warning_count) for statement, warning_count in [("SELECT 1 / 0", 1), ("SELECT 1", 0)] for read in READS]


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    connections = [cluster.nodes[0].connect(user="app", database="d") for _ in CASES]
    for connection, (statement, _, _) in zip(connections, CASES):
        query(connection, statement)
    if not IS_CONTROL:
        cluster.run("migrate", "cutover")
    time.sleep(3)
    for connection, (_, read, warning_count) in zip(connections, CASES):
        try:
            rows = query(connection, read)
        except pymysql.OperationalError as error:
            if error.args[0] != 1152 or warning_count == 0:
                raise
        else:
            expect(rows == [(warning_count,)], f"{read}: expected {warning_count}, actual {rows[0][0]}")


run_scenario(scenario)
