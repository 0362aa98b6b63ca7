"""K6: MySQL skips the cascade of a REPLACE, and the stream runs it. Reads lack the child row until the source's confirmation fails.

The first cascade of a foreign key is ambiguous and not served, so an earlier one without a difference precedes it.

P3: every read shows a committed state of the source. A refusal of the read passes.
Control: two statements rename and rebuild the parent, so that MySQL runs the cascade.
"""
# Depends on timing.
import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

STATE_QUERY = "SELECT (SELECT total FROM d.sales WHERE id = 1), (SELECT COUNT(*) FROM d.items)"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, total INT)",
                 "CREATE TABLE products (id INT PRIMARY KEY)", "INSERT INTO products VALUES (2)",
                 "CREATE TABLE items (id INT PRIMARY KEY, product_id INT, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE, "
                 "FOREIGN KEY (product_id) REFERENCES products (id) ON DELETE CASCADE)",
                 "INSERT INTO orders VALUES (1, 1), (2, 1)", "INSERT INTO items VALUES (1, NULL), (2, 2)",
                 *(["ALTER TABLE orders RENAME sales", "ALTER TABLE sales MODIFY total BIGINT"] if IS_CONTROL
                   else ["ALTER TABLE orders RENAME sales, MODIFY total BIGINT"]))
    cluster.follow(source)
    source.query("BEGIN", "REPLACE INTO d.sales VALUES (2, 1)", "DELETE FROM d.products", "COMMIT")
    cluster.run("migrate", "wait")
    reader = cluster.nodes[0].connect(user="admin")
    committed_states = [source.query(STATE_QUERY), source.query("REPLACE INTO d.sales VALUES (1, 2)", STATE_QUERY)]
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        try:
            actual = query(reader, STATE_QUERY)
        except pymysql.MySQLError as error:
            if error.args[0] != 1290:
                raise
            continue
        expect(actual in committed_states, f"(total, item count): expected one of {committed_states}, actual {actual}")


run_scenario(check_scenario)
