"""MIG-1, MIG-3: a source that passes the preflight is loaded exactly.

Trigger: a MySQL 5.7 source has one JSON document of 5,000 values (10 KB). Control: 400 values.
Expected: the load succeeds, or the preflight refuses the table.
Actual: the preflight passes, and the load stops at that row until the source's column becomes LONGTEXT.
docs/mysql-5.7.md states this limit.
Cause (documented): internal/migration/scan/json_mysql57.go reads the types of at most 4,096 values.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL([], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, body JSON)",
                 f"INSERT INTO d.t VALUES (1, CONCAT('[', REPEAT('1,', {399 if IS_CONTROL else 4999}), '1]'))")
    result = cluster.run("migrate", "start", "--source", source.url, check=False)
    if result.returncode and "JSON" in result.stderr:
        return
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr.strip().rpartition("\n")[2])


run_scenario(scenario)
