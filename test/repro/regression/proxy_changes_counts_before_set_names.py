"""Through the proxy, FOUND_ROWS() and ROW_COUNT() equal those of a direct connection after a statement that may change how text is parsed.

Trigger: a prepared statement is open, so the proxy reads its settings before that statement. Control: none is open.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

BINARY_PREPARATION = "COM_STMT_PREPARE"
CASES = [
    *(["SELECT id FROM d.t", change, "SELECT FOUND_ROWS()"] for change in ("SET NAMES utf8mb4", "USE d", "SET sql_mode = ''")),
    ["PREPARE s FROM 'SELECT FOUND_ROWS(), ROW_COUNT()'", "SELECT id FROM d.t", "EXECUTE s"],
    ["PREPARE s FROM 'SELECT ROW_COUNT()'", "UPDATE d.t SET id = id + 10", "EXECUTE s"],
    ["PREPARE s FROM 'SELECT ROW_COUNT()'", "UPDATE d.t SET id = id + 10", BINARY_PREPARATION, "EXECUTE s"],
    ["PREPARE s FROM 'SELECT ROW_COUNT()'", "SHOW WARNINGS", "EXECUTE s"],
]


def run_statement(connection: pymysql.Connection, statement: str) -> list[tuple]:
    if statement != BINARY_PREPARATION:
        return query(connection, statement)
    if not IS_CONTROL:
        connection._execute_command(pymysql.constants.COMMAND.COM_STMT_PREPARE, "DO 1")
        connection._read_packet()
    return []


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1), (2), (3)")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    for statements in CASES:
        results = []
        for connection in source.connect(), cluster.nodes[0].connect(user="admin"):
            results.append([run_statement(connection, statement) for statement in (BINARY_PREPARATION, *statements)][-1])
        expect(results[0] == results[1], f"{statements}: direct: {results[0]}, proxied: {results[1]}")
    connection = cluster.nodes[0].connect(user="admin")
    for statement in "PREPARE s FROM 'SET sql_mode = ANSI'", "SELECT 1", BINARY_PREPARATION, "EXECUTE s", "DEALLOCATE PREPARE s":
        run_statement(connection, statement)
    cluster.run("migrate", "cutover")
    try:
        query(connection, "DO 1")
        expect(IS_CONTROL, "the session has moved without the sql_mode of its prepared statement")
    except pymysql.MySQLError as error:
        expect(error.args[0] == 1152 and not IS_CONTROL, f"after the cutover: {error}")


run_scenario(scenario)
