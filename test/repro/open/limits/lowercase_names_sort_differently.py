"""K52: With lower_case_table_names=1, information_schema sorts `_` after the letters. MySQL sorts it before them.

Control: the names have only letters.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

QUERY = "SELECT TABLE_NAME FROM information_schema.TABLES WHERE TABLE_SCHEMA = 'd' ORDER BY TABLE_NAME"


def check_scenario() -> None:
    source, cluster = MySQL(["lower_case_table_names=1"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)", f"CREATE TABLE d.order{'' if IS_CONTROL else '_'}items LIKE d.orders")
    cluster.follow(source)
    expected, actual = source.query(QUERY), cluster.nodes[0].query(QUERY)
    expect(actual == expected, f"expected {expected}, actual {actual}")


run_scenario(check_scenario)
