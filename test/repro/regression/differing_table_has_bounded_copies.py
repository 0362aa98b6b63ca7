"""Repeated comparisons with other findings must not fill the old source with copies of one table. The reverse stream must keep running.

CUT-19.
"""
from harness import Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE TABLE d.other (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    for row_id in range(4):
        source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "/*!80022 ALTER SCHEMA d READ ONLY = 0 */", f"INSERT INTO d.t VALUES ({row_id})",
                     "SET GLOBAL super_read_only = ON")
        cluster.run("migrate", "verify", check=False)
    cluster.nodes[0].query("INSERT INTO d.other VALUES (1)")
    wait_until(lambda: source.query("TABLE d.other"), "the reverse stream")
    names = source.query("SELECT TABLE_NAME FROM information_schema.TABLES WHERE TABLE_NAME LIKE 'transload_saved_%'")
    expect(1 <= len(names) <= 3, f"the source has the saved tables {names}")


run_scenario(check_scenario)
