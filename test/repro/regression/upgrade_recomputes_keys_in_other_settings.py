"""UPG-1: an upgrade keeps index values that depend on their writer's time zone."""
import contextlib

import pymysql

from fixtures import open_cluster
from harness import Cluster, expect, run_scenario, wait_until

SET_ZONE = "SET time_zone = '+02:00'"
INSERT = "INSERT INTO d.t (id, document) VALUES ({}, JSON_OBJECT('created', '2024-06-01T10:00:00+00:00'))"
LOOKUP = "SELECT id FROM d.t WHERE created = '2024-06-01 12:00:00'"


def create_table(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    node.query(SET_ZONE, "CREATE DATABASE d",
               "CREATE TABLE d.t (id INT PRIMARY KEY, document JSON, created DATETIME AS (document->>'$.created'), UNIQUE (created))", INSERT.format(1))


def scenario() -> None:
    node, expected = open_cluster("zone-dependent-keys", "443ddc7", create_table, has_fixed_ports=True).nodes[0], [(1,)]
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: "rebuilt the indexes" in node.log_path.read_text(), "the rebuild", 6)
    actual = node.query(SET_ZONE, LOOKUP)
    with contextlib.suppress(pymysql.IntegrityError):
        node.query(SET_ZONE, INSERT.format(2))
    row_count = node.query("SELECT COUNT(*) FROM d.t")[0][0]
    expect(actual == expected and row_count == 1, f"the lookup found {expected} before the upgrade and {actual} after it; {row_count} equal rows exist")


run_scenario(scenario)
