"""After a takeover from MySQL 5.7, regular expressions, JSON numbers and STR_TO_DATE give the results of MySQL 8.4.

Control: the arguments give one result in both versions.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

QUERY = ("SELECT '1' REGEXP '[0-9]', CAST('1.5' AS JSON), CAST(STR_TO_DATE('2024-02-28', '%Y-%m-%d') AS CHAR)" if IS_CONTROL else
         r"SELECT '1' REGEXP '\\d', CAST('1.0' AS JSON), CAST(STR_TO_DATE('2024-02-30', '%Y-%m-%d') AS CHAR)")


def check_results() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    expected = source.query(QUERY)
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")
    actual = cluster.nodes[0].query(QUERY)
    expect(actual == expected, f"expected {expected}, actual {actual}")


run_scenario(check_results)
