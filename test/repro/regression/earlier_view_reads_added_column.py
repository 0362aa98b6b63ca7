"""A view that release 637b8e9 created keeps its meaning when a table of its subquery gets a column with the name of an outer one.

--control creates the view with this release.
"""
from fixtures import CURRENT_RELEASE, open_cluster
from harness import IS_CONTROL, Cluster, expect, run_scenario


def create_views(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE parents SELECT 1 AS id", "CREATE TABLE children SELECT 1 AS parent_id",
               "CREATE VIEW v AS SELECT id FROM parents WHERE EXISTS (SELECT 1 FROM children WHERE parent_id = id)",
               "CREATE TABLE swapped LIKE children", "INSERT INTO swapped VALUES (1)", "CREATE VIEW replaced AS SELECT 1 AS parent_id",
               "CREATE VIEW on_swapped AS SELECT id FROM parents NATURAL JOIN swapped",
               "CREATE VIEW expanded AS SELECT * FROM (SELECT CHAR_LENGTH('😀') FROM parents) AS derived",
               "CREATE VIEW on_replaced AS SELECT id + 0 FROM parents JOIN replaced ON parent_id = id")


def scenario() -> None:
    node = open_cluster("unqualified-views", CURRENT_RELEASE if IS_CONTROL else "637b8e9", create_views).nodes[0]
    for view, statements in {
        "v": ["ALTER TABLE children ADD id INT"],
        "expanded": [],  # This release gives the derived column another name.
        "on_swapped": ["CREATE TABLE wider SELECT 1 AS parent_id, 2 AS id", "RENAME TABLE swapped TO previous, wider TO swapped"],
        "on_replaced": ["DROP VIEW replaced", "CREATE VIEW replaced AS SELECT 1 AS parent_id, 2 AS id"],
    }.items():
        rows = node.query("USE d", *statements, f"TABLE {view}")
        expect(rows == [(1,)], f"view {view} returns {rows}")


run_scenario(scenario)
