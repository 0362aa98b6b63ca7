"""P2, MIG-10, CUT-8, CUT-9: the stream runs the cascades that the source ran, and a second cutover loses no row.

Trigger: after the cutover, one ALTER TABLE on the cluster renames and rebuilds a parent. The old source applies it, and InnoDB there
no longer enforces the children's keys. After a rollback, the source deletes a parent row and keeps its children.
With --before-load, the source itself runs that ALTER before `migrate start`, with the same result.
Expected: the ALTER is refused until `finish`, or both sides keep the same children, or the second cutover is refused.
Actual: only the cluster deletes the children, and the cutover succeeds without them.
Control: the rename and the MODIFY are two statements.
Cause: blockDetachedChildren (5c09f76, stream/inexact_ddl.go) sees only the forward stream. The cluster logs the client's statement unchanged.
"""
import sys

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

STATEMENTS = (["ALTER TABLE d.orders RENAME d.sales", "ALTER TABLE d.sales MODIFY total BIGINT"] if IS_CONTROL
              else ["ALTER TABLE d.orders RENAME d.sales, MODIFY total BIGINT"])


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, total INT)",
                 "CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
                 "INSERT INTO orders VALUES (1, 1), (2, 2)", "INSERT INTO items VALUES (1, 1), (2, 2)")
    if "--before-load" in sys.argv:
        source.query(*STATEMENTS)
        cluster.follow(source)
    else:
        cluster.follow(source)
        cluster.run("migrate", "cutover")
        try:
            cluster.nodes[0].query(*STATEMENTS)
        except pymysql.NotSupportedError:
            return
        cluster.run("migrate", "rollback")
    wait_until(lambda: not cluster.get_status()["migration"].get("unchecked_tables"), "the comparison")
    source.query("DELETE FROM d.sales WHERE id = 1")
    if cluster.run("migrate", "cutover", check=IS_CONTROL).returncode:
        return
    expected, actual = (server.query("SELECT * FROM d.items ORDER BY id") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"after the cutover the cluster has the items {actual} and the source {expected}")


run_scenario(scenario)
