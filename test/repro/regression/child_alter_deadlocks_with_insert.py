"""DDL-2: ALTER TABLE on a child does not wait for a transaction that has only inserted into the parent."""
import concurrent.futures

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

ALTER = "ALTER TABLE d.items ADD INDEX (n)"


def place_order(server: Server) -> int | None:
    """Returns the transaction's error number, if any."""
    server.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY)",
                 "CREATE TABLE items (id INT PRIMARY KEY, order_id INT, n INT, FOREIGN KEY (order_id) REFERENCES orders (id))",
                 "INSERT INTO orders VALUES (1)", "INSERT INTO items VALUES (1, 1, 1)", *[ALTER] * IS_CONTROL)
    with concurrent.futures.ThreadPoolExecutor() as pool, server.connect() as connection:
        query(connection, "BEGIN", "INSERT INTO d.orders VALUES (2)")
        if not IS_CONTROL:
            concurrent.futures.wait([pool.submit(server.query, ALTER)], timeout=3)
        try:
            query(connection, "INSERT INTO d.items VALUES (2, 2, 2)", "COMMIT")
        except pymysql.MySQLError as error:
            return error.args[0]
    return None


def scenario() -> None:
    expected, actual = place_order(MySQL()), place_order(Cluster(1).nodes[0])
    expect(actual in (None, expected), f"the transaction's error is {expected} in MySQL and {actual} in Transload")


run_scenario(scenario)
