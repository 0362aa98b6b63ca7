"""On a following cluster, a snapshot that a subquery takes during a FOR SHARE scan shows no other value of a locked row without error 1213."""

import threading

import pymysql

from harness import Cluster, MySQL, expect, query, run_scenario, wait_until

# A case is the table of the subquery and the id of the row that the source updates. The scan locks ids 1 and 2.
CASES = [("u", 1), ("u", 2), ("t", 1), ("t", 9)]
READ = "SELECT n FROM d.t ORDER BY id"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "CREATE TABLE u LIKE t", "INSERT INTO t VALUES (1, 0), (2, 0), (9, 0)")
    cluster.follow(source)
    for table, updated_id in CASES:
        wait_until(lambda: node.query(READ) == source.query(READ), "the source's rows on the cluster")
        update_timer = threading.Timer(0.5, source.query, [f"UPDATE d.t SET n = n + 1 WHERE id = {updated_id}"])
        with node.connect(database="d") as connection:
            update_timer.start()
            try:
                rows = query(connection, "BEGIN", f"SELECT n, SLEEP(3 * (id = 1)), (SELECT s.n FROM {table} s WHERE s.id = t.id) FROM t WHERE id < 3 FOR SHARE")
                locked_values = [row[0] for row in rows]
                plain_values = [row[-1] for row in (rows if table == "t" else query(connection, "SELECT n FROM t WHERE id < 3"))]
                expect(plain_values == locked_values, f"with a subquery on {table}, the locked values {locked_values} changed to {plain_values} without an error")
            except pymysql.MySQLError as error:
                expect(error.args[0] == 1213 and updated_id < 3, f"with a subquery on {table}, an update of id {updated_id} gives {error}")
        update_timer.join()


run_scenario(scenario)
