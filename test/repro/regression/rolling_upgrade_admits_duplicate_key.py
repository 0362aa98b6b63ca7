"""DDL-4, TXN-4, UPG-2: during a rolling upgrade, a unique index with outdated keys admits no duplicate, and one with current keys accepts writes."""
import contextlib
import os
import signal

import pymysql

from harness import IS_CONTROL, TRANSLOAD, Cluster, Server, expect, run_scenario

INSERT = "INSERT INTO d.t (id, flag) VALUES ({}, 'false')"


def upgrade_node(cluster: Cluster, node: Server) -> None:
    node.kill(signal.SIGTERM)
    node.command[0] = TRANSLOAD
    cluster.start()


def scenario() -> None:
    cluster = Cluster(3, binary=os.environ["TRANSLOAD_637B8E9"])
    first, second, last = cluster.nodes
    first.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, flag JSON, "
                "is_false INT AS (IF(flag, 0, 1)), UNIQUE (is_false))", INSERT.format(1),
                "CREATE TABLE d.u (n INT PRIMARY KEY, doubled INT AS (n * 2), UNIQUE (doubled))", "INSERT INTO d.u (n) VALUES (1)")
    for node in cluster.nodes if IS_CONTROL else (first, second):
        upgrade_node(cluster, node)
    while cluster.get_leader() is last:
        last.kill(signal.SIGTERM)
        cluster.start()
    second.query("INSERT INTO d.u (n) VALUES (2)")
    with contextlib.suppress(pymysql.IntegrityError, pymysql.OperationalError):
        first.query("SET innodb_lock_wait_timeout = 1", INSERT.format(2))
    upgrade_node(cluster, last)
    for clause in "FORCE INDEX (is_false) WHERE is_false >= 0", "":
        rows = first.query(f"SELECT id, is_false, IF(flag, 0, 1) FROM d.t {clause} ORDER BY id")
        expect(rows == [(1, 1, 1)], f"(id, column, expression) = {rows}")


run_scenario(scenario)
