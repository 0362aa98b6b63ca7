"""MIG-7; docs/load.md: a crash of the source can change MyISAM and MEMORY tables, "so the cutover compares their rows".

Trigger: while the cluster follows, a session with default_storage_engine=MEMORY creates and fills a table. Later the source restarts.
Expected: after a cutover both sides have the same rows, or the cutover is refused.
Actual: the cutover succeeds, and the cluster has rows that the source no longer had.
Control: the statement says ENGINE=MEMORY; the cutover is refused.
Cause: the catalog says InnoDB, and listUnversionedTables (958ab32, migration/check_round.go) asks for the real engine only if the
background scan found a difference. An equal scan counts for good, so 90eb6a3 misses the table.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    source.query("SET default_storage_engine = MEMORY", "CREATE TABLE d.locks (id INT PRIMARY KEY)" + " ENGINE=MEMORY" * IS_CONTROL,
                 "INSERT INTO d.locks VALUES (1), (2)")
    wait_until(lambda: cluster.nodes[0].query("TABLE d.locks"), "the rows")
    source.query("DO SLEEP(8)")  # The background comparison must precede the restart.
    source.kill()
    source.start()
    if cluster.run("migrate", "cutover", check=False).returncode:
        return
    expected, actual = (server.query("TABLE d.locks") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"after the cutover the cluster has {actual} and the source {expected}")


run_scenario(scenario)
