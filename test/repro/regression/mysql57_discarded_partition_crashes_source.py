"""P10, MIG-14: a table is blocked after DISCARD on MySQL 5.7.20, which crashes when a query reads a discarded partition.

The second table already waits for a recopy when the stream reaches its DISCARD.
"""
from harness import Cluster, MySQL, expect, run_scenario, wait_until


def check_source_survives() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.{name} (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 3" for name in "tuv"),
                 "INSERT INTO d.t VALUES (1), (2), (3)")
    cluster.follow(source)
    cluster.run("migrate", "pause")
    source.query("USE d", "ALTER TABLE d.t DISCARD PARTITION p2 TABLESPACE", "SET binlog_format = STATEMENT", "INSERT INTO u VALUES (1)",
                 "ALTER TABLE `u` DISCARD PARTITION ALL TABLESPACE", "ALTER TABLE v DISCARD TABLESPACE")
    cluster.run("migrate", "resume")

    def list_states() -> list[str]:
        return [table["state"] for table in cluster.get_status().get("migration", {}).get("invalid_tables", [])]

    wait_until(lambda: not source.is_running() or list_states() == ["blocked"] * 3, "the blocked tables")
    expect(source.is_running(), "mysqld crashed")


run_scenario(check_source_survives)
