"""SQL-1: a query whose only table is a view or derived table with ORDER BY returns its rows in that order.

MySQL's manual guarantees this if the outer query has no grouping, DISTINCT, HAVING or ORDER BY ("Optimizing Derived Tables, View References,
and Common Table Expressions with Merging or Materialization").
Trigger: the outer query has IN (subquery) or EXISTS in its WHERE, or a window function.
Expected: SELECT ... FROM latest_orders WHERE customer IN (SELECT ...) LIMIT 3 returns the three latest orders of those customers.
Actual: the three latest orders of only the first customer. Without LIMIT, the rows are sorted only within each customer.
Control: the outer query repeats the ORDER BY.
Cause (from the code and EXPLAIN): the sort stays inside the merged view (internal/sql/planner/normalize.go:19), below the semi join or window of the
outer query. The join may then read the subquery first (internal/sql/planner/join_order.go:80) and sort once for each of its keys.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

SETUP = [
    "CREATE DATABASE d", "USE d", "SET cte_max_recursion_depth = 5000",
    "CREATE TABLE orders (id INT PRIMARY KEY, customer INT, placed DATETIME, KEY (customer), KEY (placed))",
    "INSERT INTO orders WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5000)"
    " SELECT n, n * 7919 % 500, '2024-01-01' + INTERVAL n HOUR FROM r",
    "CREATE TABLE customers (id INT PRIMARY KEY, country CHAR(2), KEY (country))",
    "INSERT INTO customers SELECT id - 1, IF(id % 100 = 7, 'NO', 'US') FROM orders WHERE id <= 500",
    "CREATE VIEW latest_orders AS SELECT * FROM orders ORDER BY placed DESC",
]
QUERIES = [
    "SELECT id FROM latest_orders WHERE customer IN (SELECT id FROM customers WHERE country = 'NO')",
    "SELECT id FROM latest_orders WHERE EXISTS (SELECT 1 FROM customers c WHERE c.id = customer AND country = 'NO')",
    "SELECT id FROM (SELECT * FROM orders ORDER BY placed DESC) o WHERE customer IN (SELECT id FROM customers WHERE country = 'NO')",
    "SELECT id, COUNT(*) OVER (PARTITION BY customer) FROM latest_orders",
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
    for text in QUERIES:
        statement = f"{text}{' ORDER BY placed DESC' if IS_CONTROL else ''} LIMIT 3"
        expected, actual = read_rows(mysql, statement), read_rows(node, statement)
        if actual not in (None, expected):
            difference_count += 1
            print(f"{statement}\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(difference_count == 0, f"{difference_count} of {len(QUERIES)} queries returned other rows than the latest orders")


run_scenario(scenario)
