"""MIG-15, MIG-27: a table that equals its source becomes readable again while the application keeps writing to it."""

import contextlib
import threading
import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def run():
    source, cluster = MySQL(), Cluster(1)
    source.query(
        "CREATE DATABASE shop", "USE shop", "CREATE USER app IDENTIFIED BY 'repro-password'", "GRANT SELECT ON shop.* TO app",
        "CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2)",
        "CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)", "INSERT INTO items VALUES (1), (2)",
        "CREATE TABLE audit (message TEXT)", "SET cte_max_recursion_depth = 100000",
        "INSERT INTO audit WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000) SELECT MD5(i) FROM n")
    if not IS_CONTROL:  # The function is never called.
        source.query("CREATE FUNCTION shop.build_report() RETURNS INT READS SQL DATA BEGIN CREATE TEMPORARY TABLE report (a INT); RETURN 1; END")
    cluster.follow(source)
    cluster.run("migrate", "verify")

    def write_audit():
        with contextlib.suppress(pymysql.MySQLError), source.connect() as connection:
            while True:
                query(connection, "INSERT INTO shop.audit VALUES ('login')")
                time.sleep(0.01)

    threading.Thread(target=write_audit, daemon=True).start()
    source.query("BEGIN", "DELETE FROM shop.orders WHERE id = 1", "INSERT INTO shop.audit VALUES ('order deleted')", "COMMIT")
    node = cluster.nodes[0]
    wait_until(lambda: node.query("SELECT id FROM shop.orders") == [(2,)], "the delete")
    deadline, last_error = time.monotonic() + 20, None
    while time.monotonic() < deadline:
        try:
            node.query("SELECT COUNT(*) FROM shop.audit", user="app")
            return
        except pymysql.MySQLError as error:
            last_error = error
            time.sleep(0.2)
    expect(False, f"shop.audit is unreadable for 20 s: {last_error}")


run_scenario(run)
