"""UPG-1, DDL-4: after an upgrade, an indexed VIRTUAL column equals its expression.

Trigger: 4e7f83e stores a row under a comparison that has since been corrected, and a query runs right after the upgrade.
Expected: the search finds the row. Actual: it misses it until the leader has rebuilt the index, so this depends on timing.
Cause: Engine.UpdateComputedKeys runs in the background, and queries use the index meanwhile.
"""
import os
import signal

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario

INSERT = "INSERT INTO d.t (id, due, reported) VALUES ({}, '2020-01-01', '2020-01-01 10:00:00')"


def scenario() -> None:
    cluster = Cluster(1, binary=os.environ["TRANSLOAD_4E7F83E"])
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d",
               "CREATE TABLE d.t (id INT PRIMARY KEY, due DATE, reported VARCHAR(30), is_on_time INT AS (due = reported), KEY (is_on_time))")
    if not IS_CONTROL:
        node.query(INSERT.format(1))
    node.kill(signal.SIGTERM)
    node.command[0] = TRANSLOAD
    cluster.start()
    if IS_CONTROL:
        node.query(INSERT.format(1))
    node.query(INSERT.format(2))
    rows = node.query("SELECT id, is_on_time, due = reported FROM d.t ORDER BY id")
    found = node.query("SELECT id FROM d.t WHERE is_on_time = 1 ORDER BY id")
    expect(found == [(1,), (2,)], f"the search finds {found} of two equal rows; (id, column, expression) = {rows}")


run_scenario(scenario)
