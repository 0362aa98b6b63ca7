"""UPG-1, DDL-4, SQL-1: after an upgrade, an indexed VIRTUAL column equals its expression.

Trigger: 4e7f83e stores a row whose indexed virtual column compares a DATE with a string. This release
corrected that comparison (CHANGELOG.md, "Fixed"). Control: the row is written after the upgrade.
Expected: two equal rows have the same value, and a search finds both.
Actual: the old row keeps the old value, so the search misses it. No upgrade step asks for a rebuild.
Cause (a lead): an indexed virtual column has a stored value and index entry, and nothing records which
release's functions computed them. Functional indexes will be exposed to the same at the next correction.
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
