"""After a cutover from MySQL 5.7 by release 637b8e9, utf8mb4 in a definition has the collation that it had on the source.

A definition that a client creates on the cluster keeps MySQL 8's. --control migrates with this release.
"""
from fixtures import CURRENT_RELEASE, MYSQL57_OPTIONS, open_cluster, start_source, upgrade_cluster
from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until

COMPARISON = "CONVERT(name USING utf8mb4) = _utf8mb4'a'"
QUERY = ("SELECT (SELECT * FROM d.v), d.f('a '), (SELECT MIN(computed) FROM d.t), "
         "(SELECT COUNT(*) FROM d.t FORCE INDEX (indexed) WHERE indexed = 1) = (SELECT COUNT(*) FROM d.t)")
# What MySQL 5.7 returns for QUERY.
EXPECTED_ROWS = [(1, 1, 1, 1)]


def take_over(cluster: Cluster) -> None:
    source, node = start_source(MYSQL57_OPTIONS, "MYSQL57_PREFIX"), cluster.nodes[0]
    source_rows = source.query(
        "CREATE DATABASE d", "USE d",
        f"CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), assigned INT, computed INT AS ({COMPARISON}), indexed INT AS ({COMPARISON}), KEY (indexed))",
        f"CREATE TRIGGER assign BEFORE INSERT ON t FOR EACH ROW SET NEW.assigned = {COMPARISON.replace('name', 'NEW.name')}",
        f"CREATE FUNCTION f(name VARCHAR(9)) RETURNS INT DETERMINISTIC RETURN {COMPARISON}",
        f"CREATE VIEW v AS SELECT MIN({COMPARISON}) FROM t", "INSERT INTO t (id, name) VALUES (1, 'a ')", QUERY)
    expect(source_rows == EXPECTED_ROWS, f"the source returned {source_rows}")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    cluster.run("migrate", "finish")
    node.query("SET NAMES utf8mb4", "USE d", "INSERT INTO t (id, name) VALUES (2, 'a ')", f"CREATE VIEW own_view AS SELECT MAX({COMPARISON}) FROM t",
               f"CREATE TABLE own_table (name VARCHAR(9), computed INT AS ({COMPARISON}))", "INSERT INTO own_table (name) VALUES ('a ')")


def scenario() -> None:
    cluster = open_cluster("mysql57-definitions", CURRENT_RELEASE if IS_CONTROL else "637b8e9", take_over)
    node, expected = cluster.nodes[0], EXPECTED_ROWS
    wait_until(lambda: node.query("TABLE d.v") == [(1,)], "the view to have the source's collation")
    actual = node.query("INSERT INTO d.t (id, name) VALUES (3, 'a ')", QUERY)
    expect(actual == expected, f"the source returned {expected}, and the cluster returns {actual}")
    expect(node.query("SELECT assigned FROM d.t WHERE id = 3") == [(1,)], "the trigger has another collation than on the source")

    node.query("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci", f"CREATE VIEW d.later_view AS SELECT MAX({COMPARISON}) FROM d.t")
    upgrade_cluster(cluster)
    actual = node.query("INSERT INTO d.t (id, name) VALUES (4, 'a ')", "SELECT (TABLE d.own_view), (TABLE d.later_view), computed FROM d.own_table")
    expect(actual == [(0, 0, 0)], f"the cluster's own definitions return {actual}")
    actual = node.query(QUERY)
    expect(actual == expected, f"the source returned {expected}, and after a restart the cluster returns {actual}")


run_scenario(scenario)
