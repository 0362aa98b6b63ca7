"""MIG-3, SQL-1: temporal values inside JSON arrive exactly.

Trigger: a JSON column holds a TIME of 32 hours or more, such as a TIMEDIFF. Control: a shorter one.
Expected: a SELECT returns the source's text.
Actual: the cluster returns the hours modulo 32, for loaded and streamed rows, and `verify` finds no difference.
Cause (proven): internal/types/binaryjson/format.go:99 reduces every TIME by TimeModulus. MySQL 8.4 does not do that for a stored document.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    arrival = "2026-01-02 00:00:00" if IS_CONTROL else "2026-01-05 00:00:00"
    source.query("CREATE DATABASE d", "CREATE TABLE d.shipments (id INT PRIMARY KEY, details JSON)",
                 f"INSERT INTO d.shipments VALUES (1, JSON_OBJECT('transit', TIMEDIFF('{arrival}', '2026-01-01 00:00:00')))")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    expected, actual = (server.query("SELECT details FROM d.shipments")[0][0] for server in (source, cluster.get_leader()))
    expect(actual == expected, f"after a successful verify, the cluster returns {actual} and the source {expected}")


run_scenario(scenario)
