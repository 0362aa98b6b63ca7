"""SQL-1: a string parameter of a prepared statement takes the type that MySQL derives for its placeholder."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

SETUP = [
    "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, price DECIMAL(10, 2), due DATE, shipped DATETIME)",
    "INSERT INTO d.t VALUES (1, 19.99, '2024-01-15', '2024-01-15 10:30:00'), (2, 5.00, '2024-01-16', NULL)",
]
CASES = [
    ("UPDATE t SET price = price * ?", ""),
    ("SELECT COALESCE(shipped, ?) FROM t ORDER BY id", "2024-02-01 00:00:00"),
    ("SELECT GREATEST(shipped, ?) FROM t ORDER BY id", "2024-02-01 00:00:00"),
    ("SELECT ? + INTERVAL 1 DAY", "2024-02-01 08:00:00"),
    ("SELECT id FROM t WHERE due >= COALESCE(?, due) ORDER BY id", "2024-01-15 10:30:00"),
    ("SELECT id FROM t WHERE TIME(shipped) = ? ORDER BY id", "10:30"),
    ("SELECT HOUR(?)", "2024-01-15T10:30:00"),
]


def run_case(server: Server, statement: str, parameter: str) -> list[tuple] | int:
    """Returns the rows, the prices after an UPDATE, or the error number. The transaction is never committed."""
    prepared = [f"PREPARE p FROM '{statement}'", f"SET @v = '{parameter}'", "EXECUTE p USING @v"]
    with server.connect(database="d", autocommit=False) as connection:
        try:
            rows = query(connection, *([statement.replace("?", f"'{parameter}'")] if IS_CONTROL else prepared))
        except pymysql.MySQLError as error:
            return error.args[0]
        return query(connection, "SELECT price FROM t ORDER BY id") if statement.startswith("UPDATE") else rows


def scenario() -> None:
    mysql, node, difference_count = MySQL(), Cluster(1).nodes[0], 0
    for server in mysql, node:
        server.query(*SETUP)
    for statement, parameter in CASES:
        expected, actual = run_case(mysql, statement, parameter), run_case(node, statement, parameter)
        if actual != expected:
            difference_count += 1
            print(f"{statement} with '{parameter}'\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(difference_count == 0, f"{difference_count} of {len(CASES)} statements differ from MySQL")


run_scenario(scenario)
