"""MySQL keeps the length of a functional key when its input is widened. A row that the cluster accepts must still reach the old source.

Control: the column has its final length from the start.
"""
import time

import pymysql
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", f"CREATE TABLE d.t (id INT PRIMARY KEY, s VARCHAR({50 if IS_CONTROL else 5}), UNIQUE KEY k ((LOWER(s))))")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    try:
        node.query("ALTER TABLE d.t MODIFY s VARCHAR(50)", "INSERT INTO d.t VALUES (1, 'abcdefg')", "INSERT INTO d.t VALUES (2, 'abcdefh')")
    except pymysql.MySQLError as error:
        print("refused:", error)
    time.sleep(2)
    result = cluster.run("migrate", "rollback", check=False)
    expected, actual = (server.query("SELECT id, s FROM d.t ORDER BY id") for server in (node, source))
    expect(result.returncode == 0 and actual == expected, f"expected {expected}, actual {actual}; rollback: {result.stderr[-700:]}")


run_scenario(check_scenario)
