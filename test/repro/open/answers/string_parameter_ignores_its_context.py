"""SQL-1: a string parameter of a prepared statement takes the type that MySQL derives for its placeholder.

Trigger: a driver sends a date or a number as a string, as go-sql-driver/mysql does for time.Time and PDO for every value.
Expected: MySQL's rows, types or error; or error 1235. Actual:
  - UPDATE ... SET price = price * ? with '' fails in MySQL's strict mode (1292). Here it sets every price to 0.00 and commits.
  - COALESCE(date_column, ?), GREATEST(date_column, ?) and ? + INTERVAL return dates in MySQL, and strings here.
  - The optional filter date_column >= COALESCE(?, date_column), and TIME(column) = ?, compare text here and return other rows.
The binary protocol gives the same differences as EXECUTE.
Control: the same strings as literals.
Cause (from the code): internal/sql/expression/parameter_context.go:45 derives only numeric contexts, and line 69 leaves a string that is no
number unconverted, so that it is read as a DOUBLE without a warning.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

NOT_SUPPORTED = 1235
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
        if actual not in (NOT_SUPPORTED, expected):
            difference_count += 1
            print(f"{statement} with '{parameter}'\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(difference_count == 0, f"{difference_count} of {len(CASES)} statements differ from MySQL")


run_scenario(scenario)
