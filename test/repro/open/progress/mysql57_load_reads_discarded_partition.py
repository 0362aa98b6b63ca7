"""P10: the load crashes MySQL 5.7.20 if a partition was discarded before `migrate start`.

Cause: that version aborts at any read of the partition, and only the stream knows of a DISCARD. --control discards nothing.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 3", "INSERT INTO d.t VALUES (1), (2), (3)",
                 "DO 0" if IS_CONTROL else "ALTER TABLE d.t DISCARD PARTITION p2 TABLESPACE")
    cluster.run("migrate", "start", "--source", source.url, check=False)
    cluster.run("migrate", "wait", "--timeout", "5s", check=False)
    expect(source.is_running(), "mysqld crashed")


run_scenario(scenario)
