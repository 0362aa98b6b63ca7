"""SQL-1: a write with a stored function stores MySQL's rows.

Trigger: each of STATEMENTS, whose comment has the cause. Control: the function returns a constant.
"""

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

STATEMENTS = [
    # MySQL's plan repeats this uncorrelated subquery for each row.
    "INSERT INTO invoices SELECT id, 0 FROM orders WHERE id IN (SELECT MAX(id) FROM orders WHERE id <= get_next() DIV 6)",
    # MySQL calls the function for each joined row, and not for each updated row.
    "UPDATE orders o LEFT JOIN invoices i ON i.id = 11 + o.id DIV 2 SET n = get_next()",
]


def execute_write(server: Server, statement: str) -> list[tuple]:
    return server.query("SET @counter = 0", "BEGIN", statement, "SELECT * FROM invoices ORDER BY id", database="d")


def scenario() -> None:
    mysql, node = MySQL(), Cluster(1).nodes[0]
    for server in mysql, node:
        server.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2), (3), (4), (5), (6)",
                     "CREATE TABLE invoices (id INT PRIMARY KEY, n INT)", "INSERT INTO invoices VALUES (11, 0), (12, 0), (13, 0), (14, 0)",
                     f"CREATE FUNCTION get_next() RETURNS INT NO SQL BEGIN SET @counter = @counter + 1; RETURN {1 if IS_CONTROL else '@counter'}; END")
    results = [(statement, execute_write(node, statement), execute_write(mysql, statement)) for statement in STATEMENTS]
    problems = [f"{statement}: {actual}, in MySQL {expected}" for statement, actual, expected in results if actual != expected]
    expect(not problems, "\n".join(problems))


run_scenario(scenario)
