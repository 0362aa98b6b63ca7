"""A virtual column that compares two strings without a column's collation has another value in MySQL 8.0.21 than in 8.4.
The preflight refuses it, and its remedy works.

MIG-2, MIG-3. Control: the source is MySQL 8.4.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL_PREFIX" if IS_CONTROL else "MYSQL80_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, day DATE, is_march INT AS (MONTHNAME(day) = 'march'), "
                 "is_ten INT AS (CONV(id, 10, 16) = 'a')) COLLATE latin1_general_cs", "INSERT INTO d.t (id, day) VALUES (10, '2024-03-05')")
    if cluster.run("migrate", "start", "--source", source.url, check=IS_CONTROL).returncode:
        source.query("ALTER TABLE d.t MODIFY is_march INT AS (MONTHNAME(day) = _utf8mb4'march' COLLATE utf8mb4_bin), "
                     "MODIFY is_ten INT AS (CONV(id, 10, 16) = _utf8mb4'a' COLLATE utf8mb4_bin)")
        cluster.run("migrate", "start", "--source", source.url)
    cluster.run("migrate", "wait")
    expected, actual = (server.query("SELECT is_march, is_ten FROM d.t") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"the source has {expected}, and the cluster {actual}")


run_scenario(check_scenario)
