"""A table has an AUTO_INCREMENT column and a generated column with a date literal that the global sql_mode rejects. Its application uses sql_mode = ''.
The load and the cutover succeed. Every rollback is aborted with error 1525 by the query that opens the tables to read their counters.

A rollback is possible while the source follows.
Control: the literal is a valid date.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

DATE = "1000-01-01" if IS_CONTROL else "2020-00-00"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("SET sql_mode = ''", "CREATE DATABASE d",
                 f"CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, day DATE, has_day BOOL AS (day > '{DATE}'))", "INSERT INTO d.t (day) VALUES ('2020-01-01')")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr.strip())


run_scenario(check_scenario)
