"""TXN-1: a child INSERT that waits for a gap of its primary key holds a shared lock on its parent, and deadlocks the gap's holder.

Trigger: a transaction changes the child table without an index and then updates a parent row; an INSERT of a child comes between.
Control: the transaction updates another parent.
Expected: as in MySQL and 96ea947, the INSERT waits for the COMMIT, and both succeed. InnoDB checks the parent after the primary index.
Before the fix: error 1213.
--mysql runs the same statements on MySQL.
"""
import sys
from concurrent.futures import ThreadPoolExecutor, wait

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def check_scenario() -> None:
    server = MySQL() if "--mysql" in sys.argv else Cluster(1).nodes[0]
    server.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, total INT)",
                 "CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, order_id INT, state INT, FOREIGN KEY (order_id) REFERENCES orders (id))",
                 "INSERT INTO orders VALUES (1, 0), (2, 0)", "INSERT INTO items VALUES (1, 1, 0), (2, 2, 0)")
    batch = server.connect(database="d")
    query(batch, "BEGIN", "UPDATE items SET state = 1 WHERE state = 0")
    insertion = ThreadPoolExecutor(1).submit(server.query, "INSERT INTO d.items (order_id, state) VALUES (1, 0)")
    if wait([insertion], timeout=1).done:
        raise RuntimeError(f"the INSERT did not wait: {insertion.exception()}")
    try:
        query(batch, f"UPDATE orders SET total = total + 1 WHERE id = {2 if IS_CONTROL else 1}", "COMMIT")
        insertion.result()
    except pymysql.MySQLError as error:
        expect(error.args[0] != 1213, f"expected no deadlock, actual {error}")
        raise


run_scenario(check_scenario)
