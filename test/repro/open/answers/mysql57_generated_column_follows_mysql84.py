"""K37: After a takeover from MySQL 5.7, REGEXP and STR_TO_DATE in a generated column store the values of MySQL 8.4.

Control: the arguments give one result in both versions.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

STATEMENTS = ["SET sql_mode = ''", "BEGIN", f"INSERT INTO d.t (id, code, day) VALUES (1, '{'x' if IS_CONTROL else '1'}', '2021-02-{20 if IS_CONTROL else 30}')",
              "SELECT is_match, parsed_day FROM d.t"]


def check_scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", r"CREATE TABLE d.t (id INT PRIMARY KEY, code VARCHAR(9), day VARCHAR(10), is_match INT AS (code REGEXP '\\d') STORED, "
                 "parsed_day VARCHAR(10) AS (STR_TO_DATE(day, '%Y-%m-%d')) STORED)")
    expected = source.query(*STATEMENTS)
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")
    actual = cluster.nodes[0].query(*STATEMENTS)
    expect(actual == expected, f"expected {expected}, actual {actual}")


run_scenario(check_scenario)
