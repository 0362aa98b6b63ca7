"""SQL-1: a joined DELETE removes MySQL's rows, or gets error 1235.

Trigger: a DELETE with several targets reads the deletions from its first table through a stored function or a cascade.
Expected: MySQL 8.4 deletes each row before it tests the next. Actual: all rows are tested first.
Control: one target.
Cause: interleaveDeletion (internal/sql/dml/joined_deletion.go) excludes these forms.
"""

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

STATEMENTS = ["DELETE o FROM orders o LEFT JOIN items i ON i.id = o.n WHERE i.id IS NULL"] if IS_CONTROL else [
    "DELETE o, i FROM orders o LEFT JOIN items i ON i.id = o.n WHERE i.id IS NULL",
    "DELETE o, i FROM orders o LEFT JOIN items i ON i.id = -o.id WHERE sum_orders() > 10",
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
