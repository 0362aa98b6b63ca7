"""A virtual column with ROUND or GREATEST that MySQL 5.7 adds after the preflight has the value of MySQL 8.4 on the cluster.

Control: the expressions give one result in both versions.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

QUERY = "SELECT quotient, maximum FROM d.t"


def check_scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (a INT PRIMARY KEY, b INT, s VARCHAR(9))", "INSERT INTO d.t VALUES (5, 7, '10')")
    cluster.follow(source)
    expected = source.query(f"ALTER TABLE d.t ADD quotient DECIMAL(12, 6) AS (ROUND(a / b, {4 if IS_CONTROL else 6})), "
                            f"ADD maximum INT AS (GREATEST(a, {'b' if IS_CONTROL else 's'}))", QUERY)
    actual = wait_until(lambda: cluster.nodes[0].query(QUERY), "the added columns")
    expect(actual == expected, f"expected {expected}, actual {actual}")


run_scenario(check_scenario)
