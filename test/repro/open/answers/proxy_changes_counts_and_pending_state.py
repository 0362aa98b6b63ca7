"""PROXY-1: through the proxy, FOUND_ROWS() after SET NAMES differs from that of a direct connection.

Trigger: a prepared statement is open, so saveParsingSettings runs a SELECT before SET NAMES. Control: none is open.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1), (2), (3)")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    results = []
    for connection in source.connect(), cluster.nodes[0].connect(user="admin"):
        if not IS_CONTROL:
            connection._execute_command(pymysql.constants.COMMAND.COM_STMT_PREPARE, "DO 1")
            connection._read_packet()
        results.append(query(connection, "SELECT id FROM d.t", "SET NAMES utf8mb4", "SELECT FOUND_ROWS()"))
    expect(results[0] == results[1], f"direct: {results[0]}, proxied: {results[1]}")


run_scenario(scenario)
