"""After more than 10,000 locking lookups on a following cluster, a change of a locked row gives 1213, and a change outside their key range does not."""

import pymysql

from harness import Cluster, MySQL, expect, query, run_scenario, wait_until

LOOKUP_COUNT = 21_000
# A case is the lookup key, the id of the row that the source updates, and whether the two conflict.
CASES = [
    ("a.id", 0, False), ("a.id", LOOKUP_COUNT + 1, False), ("a.id", 1, True), ("a.id", 2, True), ("a.id", 10_001, True), ("a.id", LOOKUP_COUNT, True),
    ("a.id % 100 * 2", 1, False), ("a.id % 100 * 2", 3, False), ("a.id % 100 * 2", 198, True),
]


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE a (id INT PRIMARY KEY, n INT)", "CREATE TABLE b LIKE a", "CREATE TABLE unrelated LIKE a",
                 "SET cte_max_recursion_depth = 100000",
                 f"INSERT INTO b WITH RECURSIVE s (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i <= {LOOKUP_COUNT}) SELECT i, 0 FROM s",
                 f"INSERT INTO a SELECT * FROM b WHERE id BETWEEN 1 AND {LOOKUP_COUNT}")
    cluster.follow(source)
    for case_index, (key, updated_id, is_conflict) in enumerate(CASES):
        with node.connect(database="d") as connection:
            query(connection, "SET transaction_isolation = 'SERIALIZABLE'", "BEGIN", f"SELECT SUM((SELECT b.n FROM b WHERE b.id = {key})) FROM a")
            source.query(f"UPDATE d.b SET n = n + 1 WHERE id = {updated_id}", f"INSERT INTO d.unrelated VALUES ({case_index}, 0)")
            wait_until(lambda: node.query(f"SELECT * FROM d.unrelated WHERE id = {case_index}"), "the row on the cluster")
            try:
                actual = query(connection, "SELECT n FROM a WHERE id = 1")
            except pymysql.MySQLError as error:
                actual = error.args[0]
        expected = 1213 if is_conflict else [(0,)]
        expect(actual == expected, f"after lookups of {key} and an update of id {updated_id}, the read gives {actual} instead of {expected}")


run_scenario(scenario)
