"""SQL-1: a statement gets MySQL's outcome or error 1235.

Trigger: each of STATEMENTS, whose comment has the cause. Control: a valid statement.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

SCHEMA = ["DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, n INT, b BIT(8))", "INSERT INTO t VALUES (1, 2, 1)",
          "CREATE TABLE u (id INT, created_at DATETIME)", "INSERT INTO u VALUES (1, '2024-01-01')",
          "CREATE TABLE child (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES t (id) ON DELETE CASCADE)", "INSERT INTO child VALUES (1, 1), (2, 1)",
          "PREPARE delete_row FROM 'DELETE FROM t WHERE id = 77 + ?'", "SET @empty = ''",
          "SET @number = -3", "PREPARE compare_number FROM 'SELECT @number > 2'", "SET @number = 18446744073709551615"]
STATEMENTS = ["SELECT n FROM t"] if IS_CONTROL else [
    # MySQL only warns while it computes the key of a lookup, and fails if that finds a row. Here the key itself fails.
    "EXECUTE delete_row USING @empty",
    # MySQL compares in the signedness of PREPARE. keepsFirstType (internal/sql/engine/variable_types.go) takes the current one.
    "EXECUTE compare_number",
    # MySQL keeps the aggregate as an integer in its temporary table.
    "SELECT MAX(NULLIF(b, n)) FROM t GROUP BY n",
    # MySQL gives a quotient of placeholders the type of the column, and so truncates it.
    "PREPARE p FROM 'UPDATE t SET n = ? / ?'; SET @a = '5', @b = '3'; EXECUTE p USING @a, @b; SELECT n FROM t",
    # The bytes of an ascii column are not checked (1366).
    "CREATE TABLE codes (code VARCHAR(9) CHARSET ascii); INSERT INTO codes VALUES (x'41FF')",
    # Most deprecation warnings are missing.
    "SELECT 1 && 1; SELECT @@warning_count",
    # The functions of a new view are not searched for temporary tables (1352).
    "CREATE TEMPORARY TABLE w (n INT); CREATE FUNCTION f() RETURNS INT READS SQL DATA RETURN (SELECT n FROM w); CREATE VIEW v AS SELECT f()",
    # Error 1093 considers one level of derived tables.
    "UPDATE t JOIN (SELECT id FROM u WHERE id IN (SELECT id FROM (SELECT id FROM t) a)) b USING (id) SET n = 3",
]


def run_statement(server: Server, statement: str) -> object:
    try:
        return server.query(*SCHEMA, *statement.split("; "))
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    mysql, node = MySQL(), Cluster(1).nodes[0]
    outcomes = [(statement, run_statement(node, statement), run_statement(mysql, statement)) for statement in STATEMENTS]
    differences = [f"{statement} gives {actual}, and {expected} in MySQL" for statement, actual, expected in outcomes if actual not in (expected, 1235)]
    expect(not differences, "\n".join(differences))


run_scenario(scenario)
