"""The load of a partitioned table without a key starts over when its leader restarts (K76).

Control: the table has a primary key.
"""
# Depends on timing.
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def get_copied_row_count(cluster: Cluster) -> int | None:
    return cluster.get_status().get("migration", {}).get("load", {}).get("copied_rows")


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", f"CREATE TABLE d.t (id INT {'PRIMARY KEY' if IS_CONTROL else ''}, body BLOB) PARTITION BY HASH (id) PARTITIONS 2",
                 "INSERT INTO d.t WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 199) "
                 "SELECT a.n * 200 + b.n, REPEAT('x', 1000) FROM s a, s b")
    cluster.run("migrate", "start", "--source", source.url, "--max-rate", "4MB")
    saved_row_count = wait_until(lambda: get_copied_row_count(cluster), "saved progress")
    cluster.run("migrate", "throttle", "--max-rate", "1KB")
    cluster.nodes[0].kill()
    cluster.start()
    deadline = time.monotonic() + 4
    while time.monotonic() < deadline:
        row_count = get_copied_row_count(cluster)
        expect(row_count is None or row_count >= saved_row_count, f"{saved_row_count} rows were copied before the restart, and {row_count} are afterward")
        time.sleep(0.1)


run_scenario(check_scenario)
