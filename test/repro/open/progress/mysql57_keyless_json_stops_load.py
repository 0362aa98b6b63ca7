"""MIG-1, MIG-3: a source that passes the preflight is loaded.

Trigger: a table without a key on MySQL 5.7 has a JSON document of 5,000 values. Control: it has a primary key.
Actual: the load stops and names the remedy.
Cause: internal/migration/scan/json_large.go selects a row by its key. Other tables keep the query that lists all types at once,
which also ignores KILL on MySQL 8.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL([], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", f"CREATE TABLE d.t (id INT {'PRIMARY KEY' if IS_CONTROL else ''}, body JSON)",
                 "INSERT INTO d.t VALUES (1, CONCAT('[', REPEAT('1,', 4999), '1]'))")
    cluster.run("migrate", "start", "--source", source.url)
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr.strip().rpartition("\n")[2])


run_scenario(scenario)
