"""DDL-4, TXN-4, UPG-2: directly after an upgrade from 637b8e9, a unique index with outdated keys admits no duplicate, and one with current keys accepts writes."""
import contextlib

import pymysql

from fixtures import open_cluster
from harness import Cluster, expect, run_scenario

INSERT = "INSERT INTO d.t (id, flag) VALUES ({}, 'false')"


def create_tables(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, flag JSON, "
               "is_false INT AS (IF(flag, 0, 1)), UNIQUE (is_false))", INSERT.format(1),
               "CREATE TABLE d.u (n INT PRIMARY KEY, doubled INT AS (n * 2), UNIQUE (doubled))", "INSERT INTO d.u (n) VALUES (1)")


def scenario() -> None:
    node = open_cluster("unique-json-condition", "637b8e9", create_tables).nodes[0]
    node.query("INSERT INTO d.u (n) VALUES (2)")
    with contextlib.suppress(pymysql.IntegrityError, pymysql.OperationalError):
        node.query("SET innodb_lock_wait_timeout = 1", INSERT.format(2))
    for clause in "FORCE INDEX (is_false) WHERE is_false >= 0", "":
        rows = node.query(f"SELECT id, is_false, IF(flag, 0, 1) FROM d.t {clause} ORDER BY id")
        expect(rows == [(1, 1, 1)], f"(id, column, expression) = {rows}")


run_scenario(scenario)
