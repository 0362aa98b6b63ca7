"""After a transaction has inserted 256 rows into a large table, its statements on that table still use a selective index.

Trigger: the transaction inserts 400 rows into 100,000 before a locking read of 5 rows. Control: it inserts 200.
"""
import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

STORED_ROW_COUNT = 100_000


def scenario() -> None:
    node = Cluster(1).nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY AUTO_INCREMENT, due INT, v INT, KEY (due))", "SET cte_max_recursion_depth = 1000000",
               f"INSERT INTO d.t WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {STORED_ROW_COUNT}) SELECT i, i, 0 FROM s",
               "ANALYZE TABLE d.t")
    batch = node.connect()
    query(batch, "BEGIN", "INSERT INTO d.t (due, v) VALUES " + ", ".join(["(0, 0)"] * (200 if IS_CONTROL else 400)))
    rows = query(batch, f"SELECT id, v FROM d.t WHERE due > {STORED_ROW_COUNT - 10} ORDER BY id LIMIT 5 FOR UPDATE")
    expect(len(rows) == 5, f"the locking read returned {rows}")
    try:
        node.query("SET innodb_lock_wait_timeout = 1", f"UPDATE d.t SET v = 1 WHERE id = {STORED_ROW_COUNT // 2}")
    except pymysql.MySQLError as error:
        expect(False, f"the locking read scanned the whole table, and an update of an unrelated row failed: {error}")


run_scenario(scenario)
