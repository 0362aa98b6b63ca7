"""Recurring table rewrites on the source do not keep a cutover from finishing.

Trigger: the source keeps changing the type of a column, and rewrites the rows faster than the node, which has one core.
Control: the source only writes rows.
Actual: the lag grows, and `migrate wait` does not return.
Cause: the stream applies nothing during a rewrite; see journal/bugs-tests.md#t4-takeover-on-two-cores.
"""
# Depends on timing.
import os
import subprocess
import threading
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

TABLE_COUNT, ROW_COUNT = 8, 100_000


def change_table(source: MySQL, table: str) -> None:
    while source.is_running():
        source.query(f"UPDATE {table} SET note = UUID() WHERE id = 1")
        if not IS_CONTROL:
            source.query(f"ALTER TABLE {table} MODIFY id BIGINT", f"ALTER TABLE {table} MODIFY id INT")


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1, start=False)
    cluster.nodes[0].command[:0] = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    cluster.start()
    tables = [f"d.t{index}" for index in range(TABLE_COUNT)]
    source.query("CREATE DATABASE d")
    for table in tables:
        source.query(f"CREATE TABLE {table} (id INT PRIMARY KEY, note CHAR(36))", f"SET cte_max_recursion_depth = {ROW_COUNT}",
                     f"INSERT INTO {table} WITH RECURSIVE n AS (SELECT 1 AS id UNION ALL SELECT id + 1 FROM n WHERE id < {ROW_COUNT}) SELECT id, UUID() FROM n")
    cluster.follow(source)
    for table in tables:
        threading.Thread(target=change_table, args=(source, table), daemon=True).start()
    time.sleep(5)
    try:
        cluster.run("migrate", "wait", timeout=10)
    except subprocess.TimeoutExpired:
        expect(False, f"the node has applied {cluster.get_status()['migration']['applied_gtid_set']} of {source.query('SELECT @@gtid_executed')[0][0]}")


run_scenario(scenario)
