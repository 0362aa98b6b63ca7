"""InnoDB cascades a BIT(8) into a BIT(4) without a check of its width. The stream then stops.

Control: both columns are BIT(8).
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE p (k BIT(8) PRIMARY KEY)", "INSERT INTO p VALUES (1), (2), (3)",
                 f"CREATE TABLE c (id INT PRIMARY KEY, k BIT({8 if IS_CONTROL else 4}), n INT, FOREIGN KEY (k) REFERENCES p (k) ON UPDATE CASCADE ON DELETE CASCADE)",
                 "INSERT INTO c VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0)")
    cluster.follow(source)
    for statement in "UPDATE p SET k = k + 240 WHERE k < 3", "UPDATE c SET n = 1", "DELETE FROM p WHERE k = 242":
        source.query(statement, database="d")
        result = cluster.run("migrate", "wait", check=False)
        expected, actual = (server.query("SELECT id, k + 0, HEX(k), k, n FROM d.c ORDER BY id") for server in (source, cluster.nodes[0])) if result.returncode == 0 else (source.query("SELECT id, k+0, k FROM d.c"), result.stderr)
        expect(actual == expected, f"after {statement}: expected {expected}, actual {actual}")
    cluster.run("migrate", "cutover")


run_scenario(check_scenario)
