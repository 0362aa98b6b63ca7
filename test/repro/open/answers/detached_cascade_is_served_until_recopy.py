"""MIG-10: the stream runs the cascades that the source ran.

Trigger: before `migrate start`, one ALTER TABLE on the source renames and rebuilds a parent. MySQL 8 then skips its cascades.
The first deleted parent row is inserted again before the stream asks the source for the orphan.
Expected: the cluster keeps the children too, or refuses to read them.
Actual: it serves the table without them until a recopy. The status reports the difference, and the cutover is refused.
Control: the rename and the MODIFY are two statements.
Cause: that state is only in InnoDB's memory; see stream/first_cascade.go.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

STATEMENTS = (["ALTER TABLE orders RENAME sales", "ALTER TABLE sales MODIFY total BIGINT"] if IS_CONTROL
              else ["ALTER TABLE orders RENAME sales, MODIFY total BIGINT"])


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, total INT)",
                 "CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)",
                 "INSERT INTO orders VALUES (1, 1)", "INSERT INTO items VALUES (1)", *STATEMENTS)
    cluster.follow(source)
    expected = source.query("REPLACE INTO d.sales VALUES (1, 2)", "TABLE d.items")
    wait_until(lambda: cluster.nodes[0].query("SELECT 1 FROM d.sales WHERE total = 2"), "the REPLACE")
    try:
        actual = cluster.nodes[0].query("TABLE d.items")
    except pymysql.MySQLError:
        return
    expect(actual == expected, f"the cluster has the items {actual} and the source {expected}")


run_scenario(scenario)
