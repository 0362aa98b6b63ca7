"""DDL-4, UPG-2: an index on an expression agrees with that expression.

Trigger: an upgraded node searches an indexed virtual column whose value differs in 4e7f83e, which the other members still run.
Expected: the row. Actual: the earlier release's answer, until the rebuild.
Control: every node is upgraded.
"""
import os
import signal

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario


def scenario() -> None:
    cluster = Cluster(3, binary=os.environ["TRANSLOAD_4E7F83E"])
    cluster.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (due DATE, reported VARCHAR(30), is_on_time INT AS (due = reported), KEY (is_on_time))",
                           "INSERT INTO d.t (due, reported) VALUES ('2020-01-01', '2020-01-01 10:00:00')")
    for node in cluster.nodes if IS_CONTROL else cluster.nodes[:1]:
        node.kill(signal.SIGTERM)
        node.command[0] = TRANSLOAD
    cluster.start()
    rows = cluster.nodes[0].query("SELECT due = reported FROM d.t WHERE is_on_time = 1")
    expect(rows == [(1,)], f"the search finds {rows}")


run_scenario(scenario)
