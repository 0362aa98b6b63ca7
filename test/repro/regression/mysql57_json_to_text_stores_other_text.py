"""MySQL 5.7 converts a JSON column to TEXT while the cluster follows. It prints the double 10.0 as 10, and the cluster stores 10.0.

P2, P3: the cluster has the source's rows, or refuses to serve the table.
Control: the price is 10.5.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, document JSON)",
                 f"""INSERT INTO d.t VALUES (1, '{{"price": {10.5 if IS_CONTROL else 10.0}}}')""")
    cluster.follow(source)
    source.query("ALTER TABLE d.t MODIFY document TEXT")
    cluster.run("migrate", "wait", check=False)
    expected, actual = source.query("SELECT document FROM d.t"), cluster.nodes[0].query("SELECT document FROM d.t")
    expect(actual == expected, f"expected {expected}, actual {actual}")


run_scenario(check_scenario)
