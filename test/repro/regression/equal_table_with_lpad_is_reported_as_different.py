"""The source creates a table with LPAD(number, 6, 0) in a generated column while the cluster follows. The tables are equal, but the comparison
reports another definition. Applications then get error 1290 for the table, and the cutover is refused.

MIG-18, MIG-27: only a table that differs is blocked.
Control: the pad is the string '0'.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

PAD = "'0'" if IS_CONTROL else "0"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    source.query(f"CREATE TABLE d.invoice (number INT PRIMARY KEY, code VARCHAR(9) AS (LPAD(number, 6, {PAD})))", "INSERT INTO d.invoice (number) VALUES (1)")
    cluster.run("migrate", "wait", check=False)
    result = cluster.run("migrate", "cutover", check=False)
    expect(result.returncode == 0, f"the cutover failed: {result.stderr[-600:].strip()}")


run_scenario(check_scenario)
