"""MIG-3, MIG-1: rows arrive exactly, or the preflight names the fault and a remedy.

Trigger: a primary key has dates such as 2000-02-31, stored under ALLOW_INVALID_DATES, and one becomes the bound of a key range.
--max-rate only makes the ranges of this small table short. Control: valid dates.
Expected: the load ends.
Actual: the migration stops with the source's error 1525 and no remedy, and again after `migrate resume`.
Cause (proven): internal/migration/source/conn.go:34 sets sql_mode to '', under which MySQL rejects the literal of
internal/migration/scan/key_range.go:130.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    rows = ", ".join(f"('{year}-02-{28 if IS_CONTROL else 31}')" for year in range(1000, 5000))
    source.query("SET sql_mode = 'ALLOW_INVALID_DATES'", "CREATE DATABASE d", "CREATE TABLE d.periods (last_day DATE PRIMARY KEY)",
                 f"INSERT INTO d.periods VALUES {rows}")
    if cluster.run("migrate", "start", "--source", source.url, "--max-rate", "200KB", check=IS_CONTROL).returncode:
        return
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr.strip().splitlines()[-1])
    cluster.run("migrate", "verify")


run_scenario(scenario)
