"""A rollback times out if the old source applies the reverse stream more slowly than the cluster has written (K77).

A delay in each commit of the source stands for a slow disk. Control: no delay.
"""
# Depends on timing.
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query(f"SET GLOBAL binlog_group_commit_sync_delay = {0 if IS_CONTROL else 200000}")
    cluster.nodes[0].query(*["UPDATE d.t SET n = n + 1"] * 100)
    result = cluster.run("migrate", "rollback", "--timeout", "5s", check=False)
    expect(result.returncode == 0, result.stderr)


run_scenario(check_scenario)
