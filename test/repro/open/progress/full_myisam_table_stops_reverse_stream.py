"""CUT-8: until `finish`, the cluster refuses what the old source cannot store.

Trigger: 900 KB go into a MyISAM table whose MAX_ROWS and AVG_ROW_LENGTH limit its data file to 64 KB.
Expected: error 1114. Actual: the reverse stream stops with "table is full", and the rollback is refused.
Cause: SourceLimits.GetMaxRowCount covers only MEMORY tables.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"]), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)")
    row_count, definition = 900, "(id INT PRIMARY KEY, s VARCHAR(2000)) ENGINE=MyISAM MAX_ROWS=10 AVG_ROW_LENGTH=10"
    statements = ["INSERT INTO d.t {} SELECT n, REPEAT('a', 1000) FROM r"]
    source.query(f"CREATE TABLE d.t {definition}")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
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
