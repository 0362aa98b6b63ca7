"""`migrate resend` logs a table's rows without their writers' time zones. The old source computes a stored DATE(timestamp_column) again in
its own zone, so the resend succeeds and leaves other values than the cluster's. The rollback is then refused, and its remedy is the same resend.

`resend` gives the old source the cluster's rows.
Control: the row was written in UTC.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.sale (id INT PRIMARY KEY, at TIMESTAMP NOT NULL, day DATE AS (DATE(at)) STORED)",
                 f"SET time_zone = '{'+00:00' if IS_CONTROL else '+05:00'}'", "INSERT INTO d.sale (id, at) VALUES (1, '2020-01-01 01:00:00')")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.run("migrate", "resend", "--tables", "d.sale")
    expected, actual = (server.query("SELECT day FROM d.sale", conv={}) for server in (cluster.nodes[0], source))
    result = cluster.run("migrate", "rollback", check=False)
    expect(actual == expected and result.returncode == 0, f"after the resend the cluster has {expected}, and the source {actual}; rollback: {result.stderr.strip()}")


run_scenario(check_scenario)
