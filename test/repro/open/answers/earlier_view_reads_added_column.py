"""A view that release 637b8e9 created keeps its meaning when a table of its subquery gets a column with the name of an outer one.

--control creates the view with this release.
"""
import os
import signal

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario


def scenario() -> None:
    cluster = Cluster(1, binary=TRANSLOAD if IS_CONTROL else os.environ["TRANSLOAD_637B8E9"])
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE parents SELECT 1 AS id", "CREATE TABLE children SELECT 1 AS parent_id",
               "CREATE VIEW v AS SELECT id FROM parents WHERE EXISTS (SELECT 1 FROM children WHERE parent_id = id)")
    node.kill(signal.SIGTERM)
    node.command[0] = TRANSLOAD
    cluster.start()
    rows = node.query("ALTER TABLE d.children ADD id INT", "TABLE d.v")
    expect(rows == [(1,)], f"the view returns {rows}")


run_scenario(scenario)
