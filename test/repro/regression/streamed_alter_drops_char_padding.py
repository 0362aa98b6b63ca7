"""Under PAD_CHAR_TO_FULL_LENGTH, MySQL keeps the padding when ALTER TABLE changes CHAR to VARCHAR. The cluster then has those values too.

P3, MIG-14. Control: the default sql_mode.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, code CHAR(5))", "INSERT INTO d.t VALUES (1, 'a')",
                 "CREATE USER app IDENTIFIED BY 'secret'", "GRANT SELECT ON d.* TO app")
    cluster.follow(source)
    source.query(*([] if IS_CONTROL else ["SET sql_mode = 'PAD_CHAR_TO_FULL_LENGTH'"]), "ALTER TABLE d.t MODIFY code VARCHAR(9)",
                 "INSERT INTO d.t VALUES (2, 'b')")
    cluster.run("migrate", "wait")
    expected, actual = source.query("TABLE d.t"), cluster.nodes[0].query("TABLE d.t", user="app", password="secret")
    expect(actual == expected, f"the source has {expected}, and the cluster served {actual}")


run_scenario(check_scenario)
