"""MySQL gives some writes several results, depending on its plan or table cache; see docs/reference/sql-compatibility.md.

The cluster runs each statement without a hint. The script has no control.
"""

import signal
from itertools import permutations

import pymysql

from harness import Cluster, MySQL, Server, expect, run_scenario

SCHEMA = [
    "CREATE DATABASE d", "USE d", "CREATE TABLE customers (id INT PRIMARY KEY)", "INSERT customers VALUES (1), (2)",
    "CREATE TABLE orders (id INT PRIMARY KEY, customer_id INT, FOREIGN KEY (customer_id) REFERENCES customers (id) ON DELETE CASCADE)",
    "INSERT orders VALUES (1, 1), (2, 1), (3, 2)",
    "CREATE TABLE notes (id INT PRIMARY KEY, order_id INT, at DATETIME DEFAULT NOW(), FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE SET NULL)",
    "INSERT notes SELECT id, id, NULL FROM orders UNION ALL SELECT id + 3, id, NULL FROM orders",
    "CREATE TABLE numbers (id INT PRIMARY KEY, n INT)", "CREATE FUNCTION get_next() RETURNS INT NO SQL RETURN @counter := @counter + 1",
]


def execute_write(server: Server, statement: str) -> tuple:
    """Returns the affected row count, the remaining IDs of each table, and the number of notes with a time. The write is rolled back."""
    ids = ", ".join(f"(SELECT GROUP_CONCAT(id ORDER BY id) FROM {table})" for table in ("customers", "orders", "notes"))
    return server.query("BEGIN", statement, f"SELECT ROW_COUNT(), {ids}, COUNT(at) FROM notes", database="d")[0]


def check_joined_write(mysql: Server, node: Server, statement: str, aliases: str, expected: tuple) -> None:
    results = {execute_write(mysql, statement.format(f"/*+ JOIN_ORDER({', '.join(order)}) */")) for order in permutations(aliases)}
    expect(len({result[1:] for result in results}) > 1, f"{statement}: every plan of MySQL leaves the same rows: {results}")
    expect(expected in results, f"{statement}: the results of MySQL are {results}")
    actual = execute_write(node, statement.format(""))
    expect(actual == expected, f"{statement}: expected {expected}, actual {actual}")


def get_next_id(server: Server, *statements: str) -> int:
    """Returns the ID that follows statements, an explicit ID and a change of the increment."""
    return server.query("DROP TABLE IF EXISTS ids", "CREATE TABLE ids (id SERIAL)", "SET auto_increment_increment = 10", "INSERT ids VALUES ()", *statements,
                        "INSERT ids VALUES (25)", "SET auto_increment_increment = 1", "INSERT ids VALUES ()", "SELECT LAST_INSERT_ID()", database="d")[0][0]


def check_grouped_calls(mysql: Server, node: Server) -> None:
    """MySQL evaluates a stateful call for each group if it groups by sorting, and for each row if it uses a temporary table."""
    for call, order in ("get_next()", ""), ("RAND(8) * 100", ""), ("RAND(8) * 100", "ORDER BY n LIMIT 2"):
        def insert_groups(server: Server, hint: str) -> list[tuple]:
            return server.query("SET @counter = 0", "BEGIN",
                                f"INSERT numbers SELECT * FROM (SELECT {hint} id DIV 3 AS g, {call} AS n FROM notes IGNORE INDEX (order_id) GROUP BY g {order}) d",
                                "SELECT *, @counter FROM numbers ORDER BY id", database="d")
        by_sort, by_table = insert_groups(mysql, "SQL_BIG_RESULT"), insert_groups(mysql, "")
        actual = insert_groups(node, "")
        expect(actual == by_sort != by_table, f"{call} {order}: actual {actual}; MySQL gives {by_sort} with SQL_BIG_RESULT and {by_table} without it")


def get_outcome(server: Server, *statements: str) -> list[tuple] | int:
    """Returns the rows of the last statement, or the error number."""
    try:
        return server.query(*statements, database="d")
    except pymysql.MySQLError as error:
        return error.args[0]


def check_last_ids(mysql: Server, node: Server) -> None:
    """MySQL rejects the ID 124 as the second row of INSERT ... SELECT, but accepts it as the first or third row and in VALUES."""
    for first_id, rows, is_rejected in ((124, "SELECT NULL", False), (84, "SELECT NULL FROM customers", True), (44, "SELECT NULL FROM orders", False),
                                        (84, "VALUES (), ()", False)):
        actual = [get_outcome(server, "DROP TABLE IF EXISTS ids", f"CREATE TABLE ids (id TINYINT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = {first_id - 39}",
                              "SET auto_increment_increment = 40, auto_increment_offset = 4", f"INSERT ids {rows}", "SELECT MAX(id) FROM ids")
                  for server in (mysql, node)]
        expected = [1264 if is_rejected else [(124,)], [(124,)]]
        expect(actual == expected, f"{rows} from ID {first_id} on MySQL and the cluster: expected {expected}, actual {actual}")


def check_dropped_default(mysql: Server, node: Server) -> None:
    for server in mysql, node:
        server.query("CREATE TABLE dropped (n INT)", "ALTER TABLE dropped ALTER n DROP DEFAULT", "INSERT dropped VALUES (1)", database="d")
    actual = [get_outcome(server, "BEGIN", f"UPDATE {hint} IGNORE dropped d JOIN customers c SET n = DEFAULT", "TABLE dropped")
              for server, hint in ((mysql, "/*+ JOIN_ORDER(c, d) */"), (mysql, "/*+ JOIN_ORDER(d, c) */"), (node, ""))]
    expect(actual == [[(None,)], [(0,)], [(None,)]], f"n = DEFAULT in two plans of MySQL and in the cluster: expected NULL, 0 and NULL, actual {actual}")


def check_copied_default(mysql: Server, node: Server) -> None:
    """MySQL gives these copies no default, but the definition that it prints and logs gives them DEFAULT NULL."""
    for query in "SELECT * FROM dropped", "SELECT MAX(id) AS id FROM orders", "SELECT o.id FROM customers c LEFT JOIN orders o ON c.id = customer_id":
        actual = [get_outcome(server, "DROP TABLE IF EXISTS copied", f"CREATE TABLE copied {query}", "INSERT copied VALUES ()") for server in (mysql, node)]
        binlog_name = mysql.query("SHOW BINARY LOG STATUS")[0][0]
        logged = [event[5] for event in mysql.query(f"SHOW BINLOG EVENTS IN '{binlog_name}'") if "CREATE TABLE `copied`" in event[5]][-1]
        actual.append(get_outcome(mysql, "DROP TABLE copied", logged.split("; ")[-1].removesuffix("START TRANSACTION"), "INSERT copied VALUES ()"))
        expect(actual == [1364, [], []], f"{query} on MySQL, on the cluster and from MySQL's binlog: expected [1364, [], []], actual {actual}")


def check_upsert_of_two_duplicates(mysql: MySQL, node: Server) -> None:
    """InnoDB checks an index that was added in place last, until it loads the table again."""
    def get_updated_id(server: Server) -> int:
        return server.query("BEGIN", "INSERT codes VALUES (3, 1, 2, 0) ON DUPLICATE KEY UPDATE n = 1", "SELECT id FROM codes WHERE n", database="d")[0][0]
    for server in mysql, node:
        server.query("CREATE TABLE codes (id INT PRIMARY KEY, a INT UNIQUE, b INT NOT NULL, n INT)", "INSERT codes VALUES (1, 1, 1, 0), (2, 2, 2, 0)",
                     "ALTER TABLE codes ADD UNIQUE (b)", database="d")
    before_restart = get_updated_id(mysql)
    mysql.kill(signal.SIGTERM)
    mysql.start()
    actual = before_restart, get_updated_id(mysql), get_updated_id(node)
    expect(actual == (1, 2, 2), f"updated IDs of MySQL, of MySQL after a restart and of the cluster: expected (1, 2, 2), actual {actual}")


def check_scenario() -> None:
    mysql, node = MySQL(), Cluster(1).nodes[0]
    for server in mysql, node:
        server.query(*SCHEMA)
    check_joined_write(mysql, node, "DELETE {} o, n FROM orders o JOIN notes n ON order_id = o.id WHERE o.id < 3", "on", (6, "1,2", "3", "3,6", 0))
    check_joined_write(mysql, node, "UPDATE {} orders o JOIN notes n ON order_id = o.id SET at = DEFAULT", "on", (6, "1,2", "1,2,3", "1,2,3,4,5,6", 6))
    check_joined_write(mysql, node, "DELETE {} o, n, c FROM orders o LEFT JOIN notes n ON order_id = o.id JOIN customers c ON c.id = customer_id", "onc",
                       (8, None, None, "4,5,6", 0))
    check_joined_write(mysql, node, "DELETE {} c, o FROM customers c JOIN orders o ON o.id = 3 - c.id", "co", (4, None, None, "1,2,3,4,5,6", 0))
    check_grouped_calls(mysql, node)
    check_last_ids(mysql, node)
    check_dropped_default(mysql, node)
    check_copied_default(mysql, node)
    actual = get_next_id(mysql), get_next_id(mysql, "FLUSH TABLES ids"), get_next_id(node)
    expect(actual == (31, 26, 26), f"IDs of MySQL, of MySQL after FLUSH TABLES and of the cluster: expected (31, 26, 26), actual {actual}")
    check_upsert_of_two_duplicates(mysql, node)


run_scenario(check_scenario)
