"""SQL-1: a read does not fail on rows that an earlier condition or join has excluded, if it succeeds in MySQL.

Trigger: a key-value table holds JSON only for some attributes. A query selects those through a subquery or join, and then filters on
value->>'$.width'. The same happens with a guarded subtraction of unsigned columns.
Expected: MySQL's rows. In the cases with HAVING and with a scalar subquery, that does not depend on a join order.
Actual: error 3141 (invalid JSON) or 1690 (out of range) for a row outside the result. The documented difference in the order of evaluation
covers only constants, strict writes and the choice between two errors.
Control: every row has a valid value.
Cause (from the code): internal/sql/planner/subquery.go:36 moves conditions with subqueries behind the others, and
internal/sql/planner/pushdown.go:12 moves conditions below joins, also out of HAVING, whether or not they can fail.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

NOT_SUPPORTED = 1235
SETUP = [
    "CREATE DATABASE d", "USE d", "SET cte_max_recursion_depth = 2000",
    "CREATE TABLE attributes (id INT PRIMARY KEY, name VARCHAR(20) UNIQUE)", "INSERT INTO attributes VALUES (1, 'size'), (2, 'color')",
    "CREATE TABLE properties (id INT PRIMARY KEY, attribute INT, value TEXT, KEY (attribute))",
    "INSERT INTO properties WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 2000)"
    f" SELECT n, 1 + n % 2, IF(n % 2, '{'0' if IS_CONTROL else 'red'}', JSON_OBJECT('width', n)) FROM r",
    "CREATE ALGORITHM = TEMPTABLE VIEW sizes AS SELECT p.id, value FROM properties p JOIN attributes a ON a.id = attribute WHERE name = 'size'",
    "CREATE TABLE unindexed SELECT * FROM properties", "ANALYZE TABLE attributes, properties",
    "CREATE TABLE stock (id INT PRIMARY KEY, available INT UNSIGNED, needed INT UNSIGNED)",
    f"INSERT INTO stock VALUES (1, 5, 3), (2, {3 if IS_CONTROL else 1}, 3)",
]
QUERIES = [
    "SELECT id FROM unindexed WHERE attribute = (SELECT id FROM attributes WHERE name = 'size') AND value->>'$.width' > 1998",
    "SELECT p.id FROM properties p JOIN attributes a ON a.id = attribute WHERE name = 'size' AND value->>'$.width' > 1998",
    "SELECT p.id, value->>'$.width' AS width FROM properties p JOIN attributes a ON a.id = attribute WHERE name = 'size' HAVING width > 1998",
    "SELECT id FROM sizes WHERE value->>'$.width' > 1998",
    "SELECT id FROM stock WHERE available >= (SELECT MAX(needed) FROM stock) AND available - needed > 0",
]


def read_rows(server: Server, statement: str) -> list[tuple] | int:
    """Returns the rows or the error number."""
    try:
        return server.query(statement, database="d")
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    mysql, node, difference_count = MySQL(), Cluster(1).nodes[0], 0
    for server in mysql, node:
        server.query(*SETUP)
    for statement in QUERIES:
        expected, actual = read_rows(mysql, statement), read_rows(node, statement)
        if actual not in (NOT_SUPPORTED, expected):
            difference_count += 1
            print(f"{statement}\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(difference_count == 0, f"{difference_count} of {len(QUERIES)} queries failed on a row outside their result")


run_scenario(scenario)
