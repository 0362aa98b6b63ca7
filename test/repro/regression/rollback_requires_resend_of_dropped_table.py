"""No resend can name a table that the cluster has dropped or renamed, so a rollback must save the source's table of that name, and succeed."""
from harness import Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "ALTER SCHEMA d READ ONLY = 0", "USE d", "INSERT INTO t VALUES (1, 1)",
                 "CREATE TABLE scratch LIKE t", "INSERT INTO scratch VALUES (2, 1)", "SET GLOBAL super_read_only = ON")
    cluster.nodes[0].query("CREATE TABLE scratch (id INT PRIMARY KEY)", "DROP TABLE scratch", "INSERT INTO t VALUES (1, 2)", "RENAME TABLE t TO u", database="d")
    wait_until(lambda: source.query("SELECT 1 FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER <> 0"), "the rejection")
    result = cluster.run("migrate", "rollback", "--timeout", "60s", check=False)
    expect(result.returncode == 0, f"the rollback has failed: {result.stderr}")
    expect(source.query("SELECT * FROM d.u") == [(1, 2)], "the source lacks the cluster's row")
    saved_names = source.query("SELECT TABLE_NAME FROM information_schema.TABLES WHERE TABLE_NAME LIKE 'transload_saved_%'")
    saved_rows = sorted(row for name, in saved_names for row in source.query(f"SELECT * FROM mysql.{name}"))
    expect(saved_rows == [(1, 1), (2, 1)], f"the saved rows are {saved_rows}")


run_scenario(check_scenario)
