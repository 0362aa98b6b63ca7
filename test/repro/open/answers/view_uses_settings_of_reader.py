"""SQL-1, SQL-6: a view keeps the settings that MySQL writes into its definition at CREATE VIEW.

Trigger: a session reads the view with another connection collation or default_week_format than its creator had.
Expected: the same rows as for the creator, as in MySQL.
Actual: a text column of JSON_TABLE takes the reader's collation, so a join on it fails with 1267, and a comparison matches other rows.
WEEK(date) takes the reader's mode, and gives another week.
Control: the reader has the creator's settings.
Cause (from the code): internal/sql/binder/json_table.go:55 uses the session's collation instead of getTextCollation, and
internal/sql/builtin/date_part.go:143 reads the session's mode, which the view does not record.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

NOT_SUPPORTED = 1235
TAGS = "orders, JSON_TABLE(tags, '$[*]' COLUMNS (tag VARCHAR(10) PATH '$')) j"
SETUP = [
    "SET NAMES utf8mb4", "CREATE DATABASE d COLLATE utf8mb4_0900_ai_ci", "USE d",
    "CREATE TABLE orders (id INT PRIMARY KEY, tags JSON, placed DATE)", """INSERT INTO orders VALUES (1, '["Rush"]', '2024-12-31')""",
    "CREATE TABLE fees (name VARCHAR(10) PRIMARY KEY, fee INT)", "INSERT INTO fees VALUES ('rush', 5)",
    f"CREATE VIEW order_fees AS SELECT id, fee FROM {TAGS}, fees WHERE name = tag",
    f"CREATE VIEW rush_orders AS SELECT id FROM {TAGS} WHERE tag = 'rush'",
    "CREATE VIEW order_weeks AS SELECT id, WEEK(placed) AS week FROM orders",
]
CASES = [
    ("SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci", "order_fees"),
    ("SET NAMES utf8mb4 COLLATE utf8mb4_bin", "rush_orders"),
    ("SET default_week_format = 3", "order_weeks"),
]


def read_view(server: Server, setting: str, view: str) -> list[tuple] | int:
    """Returns the rows or the error number."""
    try:
        return server.query("SET NAMES utf8mb4" if IS_CONTROL else setting, f"SELECT * FROM d.{view}")
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    mysql, node, difference_count = MySQL(), Cluster(1).nodes[0], 0
    for server in mysql, node:
        server.query(*SETUP)
    for setting, view in CASES:
        expected, actual = read_view(mysql, setting, view), read_view(node, setting, view)
        if actual not in (NOT_SUPPORTED, expected):
            difference_count += 1
            print(f"{view} after {setting}\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(difference_count == 0, f"{difference_count} of {len(CASES)} views differ from MySQL")


run_scenario(scenario)
