"""SQL-1: a view keeps its creator's connection collation and default_week_format."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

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
        if actual != expected:
            difference_count += 1
            print(f"{view} after {setting}\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(difference_count == 0, f"{difference_count} of {len(CASES)} views differ from MySQL")


run_scenario(scenario)
