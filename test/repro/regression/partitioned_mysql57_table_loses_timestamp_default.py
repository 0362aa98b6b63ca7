"""K42: A partitioned table of MySQL 5.7 loses the hidden default of a TIMESTAMP, so a non-strict insert stores the zero date after the cutover.

MIG-3 and MIG-24. Control: the default is not dropped.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(["explicit_defaults_for_timestamp=ON"], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, a TIMESTAMP NOT NULL DEFAULT NOW(), b TIMESTAMP NOT NULL, "
                 "c TIMESTAMP NOT NULL ON UPDATE NOW()) PARTITION BY HASH (id) PARTITIONS 2", *([] if IS_CONTROL else ["ALTER TABLE d.t ALTER a DROP DEFAULT"]))
    statements = "SET sql_mode = ''", "BEGIN", "INSERT INTO d.t (id) VALUES (1)", "SELECT a > '2000-01-01', b > '2000-01-01', c > '2000-01-01' FROM d.t"
    expected = source.query(*statements)
    source.option_path.write_text(source.option_path.read_text() + "super_read_only=ON\n")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")
    actual = cluster.nodes[0].query(*statements)
    expect(actual == expected, f"whether a, b and c have the current time: expected {expected}, actual {actual}")


run_scenario(check_scenario)
