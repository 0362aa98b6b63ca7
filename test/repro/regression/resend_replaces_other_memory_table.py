"""A resend of one table also refills each MEMORY table of the old source, which drops its unlogged rows.

Control: the other table is in InnoDB.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE TABLE d.other (id INT PRIMARY KEY) ENGINE = {'InnoDB' if IS_CONTROL else 'MEMORY'}")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "/*!80022 ALTER SCHEMA d READ ONLY = 0 */", "INSERT INTO d.other VALUES (1)",
                 "SET GLOBAL super_read_only = ON")
    cluster.run("migrate", "resend", "--tables", "d.t")
    expect(source.query("SELECT id FROM d.other") == [(1,)], "the source has lost its row")


run_scenario(check_scenario)
