"""SQL-1: a joined DELETE removes MySQL's rows, or gets error 1235.

Trigger: LEFT JOIN or STRAIGHT_JOIN makes the target the first table, and the statement reads its own deletions through a stored function,
or its cascades through a merged derived table or a join that gives the target an index range.
Expected: MySQL 8.4 deletes each row before it tests the next. Actual: all rows are tested first.
Control: the cascading child is joined directly.
Cause: interleaveDeletion (internal/sql/dml/joined_deletion.go) excludes these forms.
"""

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

STATEMENTS = ["DELETE o FROM orders o LEFT JOIN items i ON i.id = o.n WHERE i.id IS NULL"] if IS_CONTROL else [
    "DELETE o FROM orders o LEFT JOIN items ON order_id = o.id WHERE sum_orders() > 10",
    "DELETE o FROM orders o LEFT JOIN (SELECT * FROM items) i ON i.id = o.n WHERE i.id IS NULL",
    "DELETE o FROM orders o STRAIGHT_JOIN items i ON i.id = o.id WHERE i.id > 1",
]


def execute_delete(server: Server, statement: str) -> list[tuple]:
    return server.query("BEGIN", statement, "SELECT id FROM orders ORDER BY id", database="d")


def scenario() -> None:
    mysql, node = MySQL(), Cluster(1).nodes[0]
    for server in mysql, node:
        server.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, n INT)",
                     "CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
                     "INSERT INTO orders VALUES (1, 9), (2, 1), (3, 5), (4, 5)", "INSERT INTO items VALUES (1, 1), (2, 2), (3, 2), (5, 4)",
                     "CREATE FUNCTION sum_orders() RETURNS INT READS SQL DATA RETURN (SELECT SUM(n) FROM orders)")
    results = [(statement, execute_delete(node, statement), execute_delete(mysql, statement)) for statement in STATEMENTS]
    problems = [f"{statement}: the remaining orders are {actual}, in MySQL {expected}" for statement, actual, expected in results if actual != expected]
    expect(not problems, "\n".join(problems))


run_scenario(scenario)
