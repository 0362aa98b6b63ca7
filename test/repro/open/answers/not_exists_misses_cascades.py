"""SQL-1: a joined DELETE removes MySQL's rows.

Trigger: NOT EXISTS of a large cascading child, for which MySQL's plan uses index lookups that see the cascades. Control: no index.
Cause: the subquery is always evaluated before the first deletion, as in MySQL's other plan.
"""

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def count_remaining_orders(server):
    return server.query(
        "CREATE DATABASE shop", "USE shop", "CREATE TABLE orders (id INT PRIMARY KEY)",
        "CREATE TABLE items (id INT PRIMARY KEY, order_id INT, KEY (order_id))",
        "CREATE TABLE links (id INT PRIMARY KEY, order_id INT, linked_order_id INT," + (" KEY (linked_order_id)," if not IS_CONTROL else "")
        + " FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
        "INSERT INTO orders VALUES " + ", ".join(f"({i})" for i in range(1, 101)), "INSERT INTO links SELECT id, id, id + 1 FROM orders",
        "INSERT INTO links VALUES " + ", ".join(f"({i}, NULL, {i})" for i in range(1000, 3000)), "ANALYZE TABLE orders, items, links",
        "DELETE o FROM orders o LEFT JOIN items i ON i.order_id = o.id WHERE i.id IS NULL AND NOT EXISTS (SELECT 1 FROM links l WHERE l.linked_order_id = o.id)",
        "SELECT COUNT(*) FROM orders")[0][0]


def compare_servers():
    expected, actual = count_remaining_orders(MySQL()), count_remaining_orders(Cluster(1).get_leader())
    expect(actual == expected, f"remaining orders: MySQL {expected}, Transload {actual}")


run_scenario(compare_servers)
