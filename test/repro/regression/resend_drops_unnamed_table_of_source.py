"""A resend must save a table that only the source has, although the cluster has given that name to the resent table before a rename."""
from harness import Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.other (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "/*!80022 ALTER SCHEMA d READ ONLY = 0 */",
                 "CREATE TABLE d.scratch (id INT PRIMARY KEY)", "INSERT INTO d.scratch VALUES (1)", "SET GLOBAL super_read_only = ON")
    cluster.nodes[0].query("CREATE TABLE scratch (id INT PRIMARY KEY)", "INSERT INTO scratch VALUES (2)", "RENAME TABLE scratch TO t", database="d")
    wait_until(lambda: source.query("SELECT 1 FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER <> 0"), "the rejection")
    cluster.run("migrate", "resend", "--tables", "d.t")
    wait_until(lambda: source.query("SELECT id FROM d.t") == [(2,)], "the cluster's row")
    names = source.query("SELECT CONCAT(TABLE_SCHEMA, '.', TABLE_NAME) FROM information_schema.TABLES WHERE TABLE_NAME RLIKE '^(scratch|transload_saved_)'")
    expect(any(source.query(f"SELECT id FROM {name} WHERE id = 1") for name, in names), "the source has lost its row")


run_scenario(check_scenario)
