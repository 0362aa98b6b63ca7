"""SQL-1: the relational queries of Drizzle ORM get MySQL's rows.

Trigger: db.query.customers.findMany({with: {orders: {orderBy: desc(orders.placed), limit: 2}}}). For MySQL, Drizzle sends no ORDER BY for a
relation. It adds ROW_NUMBER() OVER (ORDER BY ...) to a derived table, whose rows MySQL then produces in the window's order. The statements
below have the forms that drizzle-orm 0.45.4 sends in its two modes, with shorter aliases. Standard SQL does not define this order, but
every Drizzle application depends on it, and Transload gives it too if the row number is read.
Expected: the two latest orders, [[4], [3]]; or error 1235. Actual: the two oldest, [[1], [2]]. Without a limit, the order is ignored.
Control: the outer query also reads the row number.
Cause (from the code, and the control): internal/sql/planner/grouping.go:102 removes a window whose column is not read, and its sort with it.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

SETUP = [
    "CREATE DATABASE d", "USE d", "CREATE TABLE customers (id INT PRIMARY KEY)", "INSERT INTO customers VALUES (1)",
    "CREATE TABLE orders (id INT PRIMARY KEY, customer INT, placed DATE, KEY (customer))",
    "INSERT INTO orders VALUES (1, 1, '2024-01-01'), (2, 1, '2024-02-01'), (3, 1, '2024-03-01'), (4, 1, '2024-04-01')",
]


def list_statements(limit: str) -> list[str]:
    numbered = f"(SELECT *, ROW_NUMBER() OVER (ORDER BY o.placed DESC) {'AS n' if IS_CONTROL else ''} FROM orders o WHERE o.customer = c.id {limit}) o"
    if IS_CONTROL:
        numbered += " WHERE n > 0"
    return [
        "SELECT c.id, r.data FROM customers c LEFT JOIN LATERAL"
        f" (SELECT COALESCE(JSON_ARRAYAGG(JSON_ARRAY(o.id)), JSON_ARRAY()) AS data FROM {numbered}) r ON TRUE",
        f"SELECT id, COALESCE((SELECT JSON_ARRAYAGG(JSON_ARRAY(id)) FROM {numbered}), JSON_ARRAY()) FROM customers c",
    ]


def read_rows(server: Server, statement: str) -> list[tuple] | None:
    """Returns None if the statement is refused."""
    try:
        return server.query(statement, database="d")
    except pymysql.NotSupportedError:
        return None


def scenario() -> None:
    mysql, node, difference_count = MySQL(), Cluster(1).nodes[0], 0
    for server in mysql, node:
        server.query(*SETUP)
    for statement in list_statements("LIMIT 2") + list_statements(""):
        expected, actual = read_rows(mysql, statement), read_rows(node, statement)
        if actual not in (None, expected):
            difference_count += 1
            print(f"{statement}\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(difference_count == 0, f"{difference_count} of 4 relational queries returned other orders than in MySQL")


run_scenario(scenario)
