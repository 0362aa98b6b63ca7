"""A cutover succeeds without a write with sql_log_bin = 0 that follows the last comparison of its table.

Control: the write is logged.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_cutover() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    source.query(f"SET sql_log_bin = {int(IS_CONTROL)}", "UPDATE d.t SET n = 1")
    if cluster.run("migrate", "cutover", check=IS_CONTROL).returncode == 0:
        rows = cluster.nodes[0].query("SELECT n FROM d.t")
        expect(rows == [(1,)], f"the cutover succeeded with n = {rows}, expected 1")


run_scenario(check_cutover)
