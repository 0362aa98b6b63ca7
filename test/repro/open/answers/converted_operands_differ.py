"""SQL-1: a statement gets MySQL's outcome or error 1235.

Trigger: each of STATEMENTS, whose comment has the cause. Control: a statement without a parameter or variable.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

SCHEMA = ["DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d",
          "CREATE TABLE t (id INT PRIMARY KEY, n INT, opens TIME, at DATETIME)",
          "INSERT INTO t VALUES (1, 0, '10:00', '2024-01-01 10:00:00')"]
STATEMENTS = ["SELECT n FROM t"] if IS_CONTROL else [
    # MySQL does not convert a VARCHAR variable as it converts a literal.
    "CREATE PROCEDURE p(v VARCHAR(30)) SELECT id FROM t WHERE opens > v; CALL p('10:00')",
    "CREATE PROCEDURE p(v VARCHAR(30)) DELETE FROM t WHERE at = v; CALL p('2024-01-01T10:00:00.000Z')",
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
