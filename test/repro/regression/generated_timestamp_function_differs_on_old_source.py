"""MySQL stores TIMESTAMP(text_column) in a generated column as CAST(... AS DATETIME), which rounds to seconds. The cluster must do the same.
Otherwise the column has other values than in MySQL, and the rollback is refused.

SQL-1: a statement gets MySQL 8.4's answer. DDL-6: accepted DDL keeps the rollback possible.
Control: the column is CAST(raw AS DATETIME(3)).
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

EXPRESSION = "CAST(raw AS DATETIME(3))" if IS_CONTROL else "TIMESTAMP(raw)"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node = cluster.nodes[0]
    node.query(f"CREATE TABLE d.event (id INT PRIMARY KEY, raw VARCHAR(30), created DATETIME(3) AS ({EXPRESSION}) STORED)",
               "INSERT INTO d.event (id, raw) VALUES (1, '2020-12-31 23:59:59.678')")
    result = cluster.run("migrate", "rollback", check=False)
    expected, actual = (server.query("SELECT created FROM d.event", conv={}) for server in (source, node))
    expect(actual == expected and result.returncode == 0, f"MySQL has {expected}, and the cluster {actual}; rollback: {result.stderr[:330]}")


run_scenario(check_scenario)
