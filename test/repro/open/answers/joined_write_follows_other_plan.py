"""SQL-1: a write leaves MySQL's rows, or gets error 1235.

Trigger: each of STATEMENTS, whose comment has the cause. Control: a LEFT JOIN, for which MySQL has one plan.
"""

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

STATEMENTS = ["DELETE o, n FROM orders o LEFT JOIN notes n ON order_id = o.id"] if IS_CONTROL else [
    # MySQL's statistics put orders first, so SET NULL hides the second note of each order. Here the join is read before the first deletion.
    "DELETE o, n FROM orders o JOIN notes n ON order_id = o.id WHERE o.id < 3",
    # MySQL updates the constant table after the first joined row, so the second one reads the new value.
    "UPDATE labels l JOIN notes n ON l.order_id = n.id SET l.id = l.id + 100 * n.order_id, n.order_id = 2 WHERE n.id = 1",
    # Other rows get the numbers of the sequence.
    "DELETE FROM labels WHERE id IN (SELECT FLOOR(RAND(8) * 7) UNION SELECT 9)",
]


def execute_write(server: Server, statement: str) -> list[tuple]:
    return server.query("BEGIN", statement, "SELECT GROUP_CONCAT(id ORDER BY id) FROM notes UNION ALL SELECT GROUP_CONCAT(id ORDER BY id) FROM labels", database="d")


def compare_servers() -> None:
    mysql, node = MySQL(), Cluster(1).nodes[0]
    for server in mysql, node:
        server.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2), (3), (4), (5), (6)",
                     "CREATE TABLE notes (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE SET NULL)",
                     "INSERT INTO notes SELECT id, id FROM orders UNION ALL SELECT id + 6, id FROM orders",
                     "CREATE TABLE labels LIKE notes", "INSERT INTO labels SELECT * FROM notes", "ANALYZE TABLE orders, notes, labels")
    results = [(statement, execute_write(node, statement), execute_write(mysql, statement)) for statement in STATEMENTS]
    problems = [f"{statement}: {actual}, in MySQL {expected}" for statement, actual, expected in results if actual != expected]
    expect(not problems, "\n".join(problems))


run_scenario(compare_servers)
