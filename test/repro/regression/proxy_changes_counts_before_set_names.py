"""Through the proxy, FOUND_ROWS() and ROW_COUNT() equal those of a direct connection after a statement that may change how text is parsed.

Trigger: a prepared statement is open, so the proxy reads its settings before that statement. Control: none is open.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

CASES = [
    *(["SELECT id FROM d.t", change, "SELECT FOUND_ROWS()"] for change in ("SET NAMES utf8mb4", "USE d", "SET sql_mode = ''")),
    ["PREPARE s FROM 'SELECT FOUND_ROWS(), ROW_COUNT()'", "SELECT id FROM d.t", "EXECUTE s"],
    ["PREPARE s FROM 'SELECT ROW_COUNT()'", "UPDATE d.t SET id = id + 10", "EXECUTE s"],
]


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1), (2), (3)")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    for statements in CASES:
        results = []
        for connection in source.connect(), cluster.nodes[0].connect(user="admin"):
            if not IS_CONTROL:
                connection._execute_command(pymysql.constants.COMMAND.COM_STMT_PREPARE, "DO 1")
                connection._read_packet()
            results.append(query(connection, *statements))
        expect(results[0] == results[1], f"{statements}: direct: {results[0]}, proxied: {results[1]}")


run_scenario(scenario)
