"""SQL-1, SQL-6: a SET_VAR hint of a variable that changes results takes effect, or the statement gets error 1235.

docs/sql.md says under "Query plans" that optimizer hints are ignored, but this hint changes the answer and not the plan.
Trigger: /*+ SET_VAR(name = value) */ with a variable that Transload implements.
Actual: the statement runs with the session's value. With foreign_key_checks = OFF, DELETE cascades to child rows that MySQL keeps.
GROUP_CONCAT is cut at 1,024 bytes, and a TIMESTAMP is stored nine hours off.
Control: the variable is set for the session.
Cause (from the code): internal/sql/parser/select.go:21 reads only MAX_EXECUTION_TIME from a hint comment.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

NOT_SUPPORTED = 1235
SETUP = [
    "CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, note TEXT, placed TIMESTAMP NULL)",
    "INSERT INTO orders (id, note) VALUES (1, REPEAT('a', 900)), (2, REPEAT('b', 900))",
    "CREATE TABLE items (order_id INT PRIMARY KEY, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
    "INSERT INTO items VALUES (1)",
]
CASES = [
    ("foreign_key_checks = OFF", ["DELETE {} FROM orders WHERE id = 1", "SELECT COUNT(*) FROM items"]),
    ("group_concat_max_len = 100000", ["SELECT {} LENGTH(GROUP_CONCAT(note)) FROM orders"]),
    ("time_zone = '+09:00'", ["UPDATE {} orders SET placed = '2024-01-01 09:00:00'", "SELECT MAX(UNIX_TIMESTAMP(placed)) FROM orders"]),
    ("cte_max_recursion_depth = 5000", ["WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 2000) SELECT {} COUNT(*) FROM r"]),
]


def run_case(server: Server, assignment: str, statements: list[str]) -> list[tuple] | int:
    """Returns the last rows or the error number. The transaction is never committed."""
    setting, hint = (f"SET {assignment}", "") if IS_CONTROL else ("SET time_zone = '+00:00'", f"/*+ SET_VAR({assignment}) */")
    try:
        return server.query(setting, *(statement.format(hint) for statement in statements), database="d", autocommit=False)
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    mysql, node, difference_count = MySQL(), Cluster(1).nodes[0], 0
    for server in mysql, node:
        server.query(*SETUP)
    for case in CASES:
        expected, actual = run_case(mysql, *case), run_case(node, *case)
        if actual not in (NOT_SUPPORTED, expected):
            difference_count += 1
            print(f"{case}\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(difference_count == 0, f"{difference_count} of {len(CASES)} SET_VAR hints were ignored")


run_scenario(scenario)
