"""CUT-8: neither ALTER TABLE nor a transaction's intermediate rows can take a MEMORY table beyond the old source's limit."""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

CASES = [(20000, ["INSERT INTO d.t {} SELECT n FROM r", "ALTER TABLE d.t ADD s VARCHAR(255)"]),
         (3000, ["BEGIN", "INSERT INTO d.wide {} SELECT n, '' FROM r", "DELETE FROM d.wide", "COMMIT"])]


def scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"]), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)")
    source.query("CREATE TABLE d.t (id INT PRIMARY KEY) ENGINE=MEMORY", "CREATE TABLE d.wide (id INT PRIMARY KEY, s VARCHAR(2000)) ENGINE=MEMORY")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    for row_count, statements in CASES:
        sequence = f"WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < {10 if IS_CONTROL else row_count})"
        try:
            node.query("SET cte_max_recursion_depth = 100000", *(statement.format(sequence) for statement in statements))
        except pymysql.MySQLError as error:
            if error.args[0] not in (1114, 1235):
                raise
    node.query("INSERT INTO d.orders VALUES (1)")
    statement = "SELECT * FROM d.t ORDER BY id"
    expected = node.query(statement)
    result = cluster.run("migrate", "rollback", "--timeout", "10s", check=False)
    errors = source.query("SELECT LAST_ERROR_MESSAGE FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER")
    expect(not errors, f"the reverse stream stopped, and rollback exits with {result.returncode}: {errors}")
    result.check_returncode()
    actual = source.query(statement)
    expect(actual == expected, f"rollback succeeded; the cluster acknowledged {expected}, and the source has {actual}")


run_scenario(scenario)
