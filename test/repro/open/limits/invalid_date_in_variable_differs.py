"""A variable with an invalid date has another outcome than in MySQL's usual plan, in a semi join.

TestMySQLContradictsItself shows that MySQL gives the cluster's outcome under another plan.

Control: the date is valid.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

CONDITIONS = ["@v IN (SELECT day FROM t)"]


def select_rows(server: Server, condition: str) -> list[tuple] | int:
    try:
        return server.query(f"SET @v = '{'2024-01-02' if IS_CONTROL else ''}'", f"PREPARE s FROM 'SELECT id FROM t WHERE {condition}'", "EXECUTE s", database="d")
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    servers = MySQL(), Cluster(1).nodes[0]
    for server in servers:
        server.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, day DATE)", "INSERT INTO d.t VALUES (1, '2024-01-02'), (2, '2024-01-03')")
    expected, actual = ([select_rows(server, condition) for condition in CONDITIONS] for server in servers)
    expect(actual == expected, f"expected {expected}, actual {actual}")


run_scenario(scenario)
