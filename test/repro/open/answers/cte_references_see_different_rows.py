"""SQL-1: all references to a common table expression with LIMIT read the same rows.

Trigger: WITH batch AS (SELECT ... LIMIT n) is read twice, and its order has ties or is absent. Which rows it selects is undefined, but
MySQL materializes it once. Each query here has the same answer for every possible choice of rows.
Expected: a join of batch with itself has n rows, and each order of a batch gets the count of its items; or error 1235.
Actual: the two references have different rows. The join loses rows, and INSERT ... SELECT stores item counts of 0.
Control: the order ends with the primary key, so it has no ties.
Cause (from the code and EXPLAIN): internal/sql/planner/normalize.go:76 shares the result only of a volatile expression. Each other reference is
planned by itself, and one that reads only id takes a covering index while the other scans the table.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

SETUP = [
    "CREATE DATABASE d", "USE d", "SET cte_max_recursion_depth = 20000",
    "CREATE TABLE orders (id INT PRIMARY KEY, due DATE, note VARCHAR(20), KEY (due))",
    "INSERT INTO orders WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 20000)"
    " SELECT n, '2024-01-01' + INTERVAL (n * 31 % 50) DAY, CONCAT('order ', n) FROM r",
    "CREATE TABLE items (order_id INT PRIMARY KEY)", "INSERT INTO items SELECT id FROM orders",
    "CREATE TABLE summary (id INT PRIMARY KEY, note VARCHAR(20), item_count INT)",
]
UNORDERED = f"WITH batch AS (SELECT * FROM orders WHERE due > '2024-01-10' {'ORDER BY id' if IS_CONTROL else ''} LIMIT 100)"
TIED = f"WITH batch AS (SELECT * FROM orders ORDER BY due DESC{', id' if IS_CONTROL else ''} LIMIT 8100)"
CASES = [
    [f"{UNORDERED} SELECT COUNT(a.note) FROM batch a JOIN batch b USING (id)"],
    [f"{TIED} SELECT COUNT(note) FROM batch WHERE id IN (SELECT id FROM batch)"],
    [f"INSERT INTO summary {UNORDERED},"
     " counts AS (SELECT order_id, COUNT(*) AS n FROM items WHERE order_id IN (SELECT id FROM batch) GROUP BY order_id)"
     " SELECT id, note, COALESCE(n, 0) FROM batch LEFT JOIN counts ON order_id = id",
     "SELECT item_count, COUNT(*) FROM summary GROUP BY item_count ORDER BY item_count"],
]


def run_case(server: Server, statements: list[str]) -> list[tuple] | None:
    """Returns None if a statement is refused."""
    try:
        return server.query(*statements, database="d")
    except pymysql.NotSupportedError:
        return None


def scenario() -> None:
    mysql, node, difference_count = MySQL(), Cluster(1).nodes[0], 0
    for server in mysql, node:
        server.query(*SETUP)
    for statements in CASES:
        expected, actual = run_case(mysql, statements), run_case(node, statements)
        if actual not in (None, expected):
            difference_count += 1
            print(f"{'; '.join(statements)}\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(difference_count == 0, f"{difference_count} of {len(CASES)} statements saw two different sets of rows in one common table expression")


run_scenario(scenario)
