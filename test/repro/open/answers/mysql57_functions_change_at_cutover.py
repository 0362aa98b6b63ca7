"""After a takeover from MySQL 5.7, an integral DOUBLE in JSON has the text of MySQL 8.4, with a fraction.

Control: the arguments give one result in both versions.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

QUERY = f"SELECT CAST('{1.5 if IS_CONTROL else 1.0}' AS JSON)"


def check_results() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    expected = source.query(QUERY)
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")
    actual = cluster.nodes[0].query(QUERY)
    expect(actual == expected, f"expected {expected}, actual {actual}")


run_scenario(check_results)
