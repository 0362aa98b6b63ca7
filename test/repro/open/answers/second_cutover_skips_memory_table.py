"""MIG-7; docs/load.md: a crash of the source can change MyISAM and MEMORY tables, "so the cutover compares their rows".

Trigger: cutover and rollback; then the source restarts, which empties a MEMORY table; then a second cutover.
Expected: after it both sides have the same rows, or it is refused.
Actual: it succeeds without reading the table, and the cluster has rows that the source no longer had.
Control: no first cutover and rollback; the cutover is refused.
Cause: 90eb6a3 calls requestUnversionedChecks only in finishAbortedCutover. The check record of a completed cutover survives the rollback.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.locks (id INT PRIMARY KEY) ENGINE=MEMORY", "INSERT INTO d.locks VALUES (1), (2)")
    cluster.follow(source)
    if not IS_CONTROL:
        cluster.run("migrate", "cutover")
        cluster.run("migrate", "rollback")
    source.kill()
    source.start()
    if cluster.run("migrate", "cutover", check=False).returncode:
        return
    expected, actual = (server.query("TABLE d.locks") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"after the cutover the cluster has {actual} and the source {expected}")


run_scenario(scenario)
