"""A stored FLOAT column of COALESCE() of a TIME(2) was 1 in the cluster and 0 on the source after a successful rollback.
MySQL converts the text of that result, and in strict mode gives a client error 1265.

A rollback returns the rows that clients have read.
Control: the expression is TIME_TO_SEC().
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.other (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    expression, read = "TIME_TO_SEC(a)" if IS_CONTROL else "COALESCE(b, a)", "SELECT seconds FROM d.t"
    actual = cluster.nodes[0].query(f"CREATE TABLE d.t (id INT PRIMARY KEY, a TIME(2), b TIME(2), seconds FLOAT(7,2) AS ({expression}) STORED)",
                                    "INSERT IGNORE INTO d.t (id, a) VALUES (1, 1)", read)
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr)
    expected = source.query(read)
    expect(actual == expected, f"{read}: cluster {actual}, source after the rollback {expected}")


run_scenario(check_scenario)
