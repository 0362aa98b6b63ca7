"""SQL-1, SQL-6: small differences from MySQL 8.4 that are neither refused nor listed.

Each case has its trigger, a control without it, and its cause (from the code). Expected: MySQL's outcome or error 1235.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

NOT_SUPPORTED = 1235
SETUP = [
    "DROP DATABASE IF EXISTS d", "CREATE DATABASE d COLLATE utf8mb4_unicode_ci", "USE d",
    "CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, code VARCHAR(5) UNIQUE, total INT)",
    "INSERT INTO orders VALUES (1, 'A', 10), (2, 'B', 20), (3, 'C', 30)",
    "CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id))",
    "INSERT INTO items VALUES (1, 1), (2, 1)",
]
UPSERT = "INSERT INTO orders (code, total) VALUES ('B', 21), ('A', {}) ON DUPLICATE KEY UPDATE total = VALUES(total)"
# Each case is the statements, and the text for {} with and without the trigger.
CASES = [
    # MySQL deletes from one table after the other. internal/sql/dml/update.go:107 alternates, so a parent with two children gives a false 1451.
    (["DELETE items, orders FROM items STRAIGHT_JOIN orders ON orders.id = {}"], "order_id", "items.id + 1"),
    # MySQL gives 1175; Transload changes every row. internal/sql/executor/explain.go:123 counts a term that restricts nothing as a range.
    (["SET sql_safe_updates = 1", "DELETE FROM items WHERE {} IS NOT NULL"], "id", "id + 0"),
    # A false 1175 for a statement that can match no row, as ORMs write an empty IN list. Same line.
    (["SET sql_safe_updates = 1", "DELETE FROM items WHERE {} = 0"], "1", "id"),
    # A row that fails its foreign key advances the counter, which can exhaust it. internal/sql/dml/insert.go:166 checks after the insert.
    (["INSERT IGNORE INTO items VALUES ({}, 99)", "INSERT INTO items (order_id) VALUES (2), (3)"], "2147483647", "1"),
    # The insert id of the OK packet is that of the last row in MySQL, and of the last changed row here (internal/sql/dml/insert.go:213).
    ([UPSERT], "10", "11"),
    # A false 1267, also for Django's Chr(). internal/sql/parser/call.go:197 makes it a CONVERT, whose coercibility is 2 instead of 4.
    (["SELECT id FROM orders WHERE code = CHAR(65{})"], " USING utf8mb4", ""),
    # FOUND_ROWS() keeps its earlier value, because internal/sql/engine/query.go:246 sets it only for rows that are sent.
    (["{} SELECT SQL_CALC_FOUND_ROWS id FROM orders ORDER BY id LIMIT 2", "SELECT FOUND_ROWS()"], "INSERT INTO items (order_id)", ""),
]


def run_case(server: Server, statements: list[str]) -> object:
    """Returns the outcome of the last statement, or the first error number."""
    with server.connect() as connection, connection.cursor() as cursor:
        query(connection, *SETUP)
        try:
            for statement in statements:
                cursor.execute(statement)
        except pymysql.MySQLError as error:
            return error.args[0]
        return cursor.fetchall() if cursor.description else {"affected rows": cursor.rowcount, "insert id": cursor.lastrowid}


def scenario() -> None:
    mysql, node, difference_count = MySQL(), Cluster(1).nodes[0], 0
    for templates, trigger, control in CASES:
        statements = [template.format(control if IS_CONTROL else trigger) for template in templates]
        expected, actual = run_case(mysql, statements), run_case(node, statements)
        if actual not in (NOT_SUPPORTED, expected):
            difference_count += 1
            print(f"{'; '.join(statements)}\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(difference_count == 0, f"{difference_count} of {len(CASES)} cases differ from MySQL")


run_scenario(scenario)
