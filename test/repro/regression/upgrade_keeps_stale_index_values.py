"""UPG-1, DDL-4: after an upgrade, no query or unique check uses an index that holds values of an earlier release's functions."""
import contextlib
import os
import signal

import pymysql

from harness import TRANSLOAD, Cluster, expect, run_scenario

INSERT = "INSERT INTO d.{} (id, due, reported) VALUES ({}, '2020-01-01', '2020-01-01 10:00:00')"


def scenario() -> None:
    cluster = Cluster(3, binary=os.environ["TRANSLOAD_4E7F83E"])
    columns = "id INT PRIMARY KEY, due DATE, reported VARCHAR(30), is_on_time INT AS (due = reported)"
    cluster.nodes[0].query("CREATE DATABASE d", f"CREATE TABLE d.t ({columns}, KEY (is_on_time))", f"CREATE TABLE d.u ({columns}, UNIQUE (is_on_time))",
                           INSERT.format("t", 1), INSERT.format("u", 1))
    for node in cluster.nodes:
        node.kill(signal.SIGTERM)
        node.command[0] = TRANSLOAD
    cluster.start()
    for node in cluster.nodes:
        found = node.query("SELECT id FROM d.t WHERE is_on_time = 1")
        expect(found == [(1,)], f"the search on {node.address} finds {found}")
    with contextlib.suppress(pymysql.IntegrityError):
        cluster.nodes[0].query(INSERT.format("u", 2))
        expect(False, "the unique index accepted a duplicate")
    found = cluster.nodes[0].query(INSERT.format("t", 2), "SELECT id FROM d.t WHERE is_on_time = 1")
    expect(sorted(found) == [(1,), (2,)], f"after an insert, the search finds {found}")


run_scenario(scenario)
