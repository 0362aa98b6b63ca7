"""A cluster that follows a source returns the source's values.

Trigger: a source session changes div_precision_increment or default_storage_engine, and runs DDL that depends on it.
Control: the session keeps the global values.
Actual: the stored column has fewer digits until `migrate recopy`, and the table is shown as InnoDB.
Cause: the binlog lacks these settings; see journal/check-stream-and-founding.md.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

READ = "SELECT third, ENGINE FROM d.t, information_schema.TABLES WHERE TABLE_NAME = 'created'"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (PRIMARY KEY (id)) SELECT 1 id")
    cluster.follow(source)
    source.query("DO 1" if IS_CONTROL else "SET div_precision_increment = 12, default_storage_engine = MyISAM",
                 "ALTER TABLE d.t ADD third VARCHAR(40) AS (id / 3) STORED", "CREATE TABLE d.created (id INT)")
    cluster.run("migrate", "wait")
    expected, actual = source.query(READ), cluster.nodes[0].query(READ)
    print(cluster.run("migrate", "cutover", check=False).stderr)
    expect(actual == expected, f"expected {expected}, actual {actual}")


run_scenario(scenario)
