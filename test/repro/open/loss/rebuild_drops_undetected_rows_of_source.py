"""A rollback that rebuilds a table for a rejected statement drops the source's unlogged rows in it, if no comparison has found them.

Control: `migrate verify` precedes the statement, so the rollback is refused and the row stays.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "ALTER SCHEMA d READ ONLY = 0", "INSERT INTO d.t VALUES (1, 1)",
                 "CREATE INDEX k ON d.t (n)", "SET GLOBAL super_read_only = ON")
    if IS_CONTROL:
        cluster.run("migrate", "verify", check=False)
    cluster.nodes[0].query("CREATE INDEX k ON d.t (id, n)")
    wait_until(lambda: source.query("SELECT 1 FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER <> 0"), "the rejection")
    cluster.run("migrate", "rollback", "--timeout", "5s" if IS_CONTROL else "60s", check=False)
    expect(source.query("SELECT id FROM d.t") == [(1,)], "the source has lost its row")


run_scenario(check_scenario)
