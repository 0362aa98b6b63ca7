"""DDL-4, TXN-4, UPG-2: a unique index on an expression is enforced and agrees with its rows, also across a rolling upgrade.

Trigger: a unique VIRTUAL column has a stale key. An upgraded node leads while one node still runs 4e7f83e, and a client inserts an equal row.
Expected: 1062 as before and after the upgrade, or the documented wait.
Actual: the duplicate commits. The later rebuild fails with 1062 and the table is marked as checked, so searches miss the old row for good.
Only the leader's log says so.
Control: the insert follows the upgrade of the last node.
Cause: waitForComputedKeys (de81b84) returns at once until every member is upgraded, but the leader already computes the new values.
b1864a5: has it too.
"""
import contextlib
import os
import signal
import time

import pymysql

from harness import IS_CONTROL, TRANSLOAD, Cluster, Server, expect, run_scenario

INSERT = "INSERT INTO d.t (id, due, reported) VALUES ({}, '2020-01-01', '2020-01-01 10:00:00')"


def upgrade_node(cluster: Cluster, node: Server) -> None:
    node.kill(signal.SIGTERM)
    node.command[0] = TRANSLOAD
    cluster.start()


def scenario() -> None:
    cluster = Cluster(3, binary=os.environ["TRANSLOAD_4E7F83E"])
    first, second, last = cluster.nodes
    first.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, due DATE, reported VARCHAR(30), "
                "is_on_time INT AS (due = reported), UNIQUE (is_on_time))", INSERT.format(1))
    for node in cluster.nodes if IS_CONTROL else (first, second):
        upgrade_node(cluster, node)
    while cluster.get_leader() is last:
        last.kill(signal.SIGTERM)
        cluster.start()
    with contextlib.suppress(pymysql.IntegrityError, pymysql.OperationalError):
        first.query("SET innodb_lock_wait_timeout = 5", INSERT.format(2))
    upgrade_node(cluster, last)
    time.sleep(5)
    rows = first.query("SELECT id, is_on_time, due = reported FROM d.t ORDER BY id")
    expect(rows == [(1, 1, 1)], f"(id, column, expression) = {rows}")


run_scenario(scenario)
