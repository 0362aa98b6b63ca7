"""MIG-15: while one table is copied again, the other tables keep following and stay readable."""

import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def run():
    source, cluster = MySQL(), Cluster(1)
    source.query(
        "CREATE DATABASE shop", "USE shop", "CREATE USER app IDENTIFIED BY 'repro-password'", "GRANT SELECT ON shop.* TO app",
        "CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2)",
        "CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)", "INSERT INTO items VALUES (1), (2)",
        "CREATE TABLE large (id INT PRIMARY KEY, body TEXT)", "SET cte_max_recursion_depth = 30000",
        "INSERT INTO large WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30000) SELECT i, REPEAT(MD5(i), 30) FROM n")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    cluster.run("migrate", "throttle", "--max-rate", "500KiB")  # The copy of `large` takes a minute.
    if not IS_CONTROL:
        source.query("SET binlog_format = STATEMENT", "UPDATE shop.large SET body = '' WHERE id = 1")
        time.sleep(2)
    source.query("DELETE FROM shop.orders WHERE id = 1")
    node = cluster.nodes[0]
    wait_until(lambda: node.query("SELECT id FROM shop.orders") == [(2,)], "the delete")
    deadline, last_error = time.monotonic() + 15, None
    while time.monotonic() < deadline:
        try:
            expect(node.query("SELECT id FROM shop.items", user="app") == [(2,)], "shop.items has wrong rows")
            return
        except pymysql.MySQLError as error:
            last_error = error
            time.sleep(0.2)
    expect(False, f"shop.items is unreadable for 15 s during the recopy of shop.large: {last_error}")


run_scenario(run)
