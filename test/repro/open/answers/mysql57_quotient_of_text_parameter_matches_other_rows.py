"""After a takeover from MySQL 5.7, `WHERE a / ?` with a text parameter matches a row whose quotient is 0.5. MySQL 5.7 omits it.

Control: the quotient is an integer.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

STATEMENTS = ["SET @divisor = '2'", "PREPARE s FROM 'SELECT id FROM d.t WHERE a / ?'", "EXECUTE s USING @divisor"]


def check_scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, a INT)", f"INSERT INTO d.t VALUES (1, {2 if IS_CONTROL else 1})")
    expected = source.query(*STATEMENTS)
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")
    actual = cluster.nodes[0].query(*STATEMENTS)
    expect(actual == expected, f"expected {expected}, actual {actual}")


run_scenario(check_scenario)
