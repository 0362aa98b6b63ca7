"""SQL-1: a write that MySQL refuses gets its error or 1235.

Trigger: CREATE TABLE ... SELECT calls a function whose DELETE matches no row. Control: no function.
Expected (MySQL 8.4): 1746. Actual: the table is created.
Cause: rowWrite.execute in internal/txn/write.go reports 1746 only when a row changes.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

SCHEMA = ["DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d", "CREATE TABLE plain (n INT)",
          "CREATE FUNCTION clear_plain() RETURNS INT MODIFIES SQL DATA BEGIN DELETE FROM plain; RETURN 1; END"]
STATEMENTS = [f"CREATE TABLE copied SELECT {1 if IS_CONTROL else 'clear_plain()'} AS n"]


def run_statement(server: Server, statement: str) -> int | str:
    server.query(*SCHEMA)
    try:
        server.query(statement, database="d")
    except pymysql.MySQLError as error:
        return error.args[0]
    return "OK"


def scenario() -> None:
    mysql, node, differences = MySQL(["log_bin_trust_function_creators=ON"]), Cluster().get_leader(), []
    for statement in STATEMENTS:
        expected, actual = run_statement(mysql, statement), run_statement(node, statement)
        if actual not in (expected, 1235):
            differences.append(f"{statement[:50]} gives {actual}, and {expected} in MySQL")
    expect(not differences, "\n".join(differences))


run_scenario(scenario)
