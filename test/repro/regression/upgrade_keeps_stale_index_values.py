"""UPG-1, DDL-4: after an upgrade, no query or unique check uses an index that holds values of an earlier release's functions."""
import contextlib

import pymysql

from fixtures import open_cluster
from harness import Cluster, expect, run_scenario, wait_until

INSERT = "INSERT INTO d.{} (id, due, reported) VALUES ({}, '2020-01-01', '2020-01-01 10:00:00')"


def create_tables(cluster: Cluster) -> None:
    columns = "id INT PRIMARY KEY, due DATE, reported VARCHAR(30), is_on_time INT AS (due = reported)"
    cluster.nodes[0].query("CREATE DATABASE d", f"CREATE TABLE d.t ({columns}, KEY (is_on_time))", f"CREATE TABLE d.u ({columns}, UNIQUE (is_on_time))",
                           INSERT.format("t", 1), INSERT.format("u", 1))


def scenario() -> None:
    cluster = open_cluster("stale-keys", "4e7f83e", create_tables, has_fixed_ports=True)
    found = cluster.nodes[0].query("SELECT id FROM d.t WHERE is_on_time = 1")
    expect(found == [(1,)], f"the search finds {found}")
    with contextlib.suppress(pymysql.IntegrityError):
        cluster.nodes[0].query(INSERT.format("u", 2))
        expect(False, "the unique index accepted a duplicate")
    wait_until(lambda: cluster.nodes[0].log_path.read_text().count("rebuilt the indexes") == 2, "both rebuilds")
    found = cluster.nodes[0].query(INSERT.format("t", 2), "SELECT id FROM d.t WHERE is_on_time = 1")
    expect(sorted(found) == [(1,), (2,)], f"after an insert, the search finds {found}")


run_scenario(scenario)
