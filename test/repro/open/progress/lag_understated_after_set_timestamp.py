"""MIG-22, MIG-19: `lag_seconds` never understates, and `wait` returns only with a lag under 1 s.

Trigger: on MySQL 5.7, one transaction runs under a SET TIMESTAMP in the future. Later the link to the source holds its bytes, while
the source commits. Control: no SET TIMESTAMP.
Expected: the lag is at least the age of the oldest unapplied transaction.
Actual: `lag_seconds` stays 0, whatever the backlog, until the clock reaches that timestamp.
Cause (proven): internal/mysql/binlog/gtid_event.go:22 takes the commit time of 5.7 from the event header, which the session sets,
and internal/migration/lag.go:101 keeps its maximum without bounding it by the source's clock.
"""
import time

from harness import IS_CONTROL, Cluster, Link, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(node_count=1)
    link = Link(source.port)
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)")
    cluster.run("migrate", "start", "--source", source.url.replace(str(source.port), str(link.port)))
    cluster.run("migrate", "wait")
    source.query(f"SET TIMESTAMP = {'DEFAULT' if IS_CONTROL else 'UNIX_TIMESTAMP() + 86400'}", "INSERT INTO d.orders VALUES (1)")
    wait_until(lambda: cluster.nodes[0].query("SELECT * FROM d.orders"), "the first row")
    link.cut()
    source.query("INSERT INTO d.orders VALUES (2)")
    time.sleep(5)
    lag = cluster.get_status()["migration"]["stream"]["lag_seconds"]
    expect(lag >= 4, f"lag_seconds is {lag}, although a transaction has been unapplied for 5 s")


run_scenario(scenario)
