"""MIG-1, MIG-3: a source that passes the preflight is loaded.

Trigger: the definitions of all tables exceed 64 MiB. Long comments reach that quickly; at over 100 bytes for each column,
so would some 600,000 plain columns, as in a database for each tenant (an estimate; 480,000 loaded). Control: no comments.
Expected: the load ends, or `start` refuses with a remedy.
Actual: `start` succeeds, and the migration stops with "the transaction is too large for a log entry" and no remedy.
Cause (proven): internal/migration/load/schema.go:185 commits the whole catalog in one entry.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    comment = "" if IS_CONTROL else "x" * 1000
    columns = ", ".join(f"c{number} TINYINT COMMENT '{comment}'" for number in range(1000))
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.t{number} (id INT PRIMARY KEY, {columns})" for number in range(70)))
    if cluster.run("migrate", "start", "--source", source.url, check=IS_CONTROL).returncode:
        return
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr.strip().splitlines()[-1])


run_scenario(scenario)
